# limit-3: with 40 sites and 13 releases of 1,000 volumes, the catalog collapsed

- **Found by:** an independent model-run test, without any fault.
- **How it showed:** Publishes failed, `current` of another channel waited 15 s, and the catalog had 67 leaders in two minutes.
- **Cause:** Each site's report woke every site's `SyncSite`, which copied, encoded and checksummed all releases to see whether its plan had changed. A publish cost sites² × all released volumes.
  Once a call took longer than its timeout, the retries sustained the load.
- **Fix:** A plan lists each release by its channel, number and creation time, and a site reads a release's volumes once, in pages of about 1 MiB (`ReadReleases`). The catalog keeps each site's
  digest until an entry applies or that site's report changes. A wake-up visits only the releases that the site lacks. The site changes its index of views by the difference.
- **Not chosen:** Differences against a plan that the catalog remembers for each site. They would also save the list of numbers, but a new leader has no such state, and would send everything to all sites at once.
- **Cost:** One more round trip for each site and publish. A site of 0.5 still gets the whole plan.
- **Test:** `PublishSendsNoVolumesOfEarlierReleases`.

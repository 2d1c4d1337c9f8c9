# admin-17: the only site that has a release may be stopped while another is still staging it (open)

- **Found by:** an independent model-run test.
- **Symptom:** `status --check` succeeded, and `maintenance begin` and `node remove` accepted that site. Hosts then got EIO until the staging ended,
  which takes up to `site.staging_timeout`.
- **Cause:** `CheckMaintenance`, `CheckNotLastSite`, `CheckSites` and `ShouldHandOver` count every live site as serving.
- **Possible fix:** Use the test of `CheckMayLimitSite`, which `node set --channels` has, in all four. None has been tried.
- **Test:** The expected failure is `test_only_site_that_has_the_release_may_not_stop`.

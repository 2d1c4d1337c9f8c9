# design-1: a late site served the discarded release that had the same number

**Found by** an independent model-run review of the design.

**Showed as** the discarded content under `current` at one site, while the status was healthy.

**Cause.** A site matched its staged releases with the plan by channel and number alone.

**Fix.** It drops a staged release, or a job, whose creation time or snapshots differ from the plan's. Until it has read the plan, it also compares the creation time with
the catalog's in each resolution, and refuses.

**Cost.** None measured. The catalog can count such a site as staged for one round trip, until its next report.

**Test.** `RestoreTest.NoIdentifierNamesTwoContents`.

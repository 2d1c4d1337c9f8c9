# spec-15: a revoked certificate is reported as an outage (open)

- **Found by:** an independent model-run test.
- **Symptom:** `volume changes --follow` kept running without an event or a warning for the 90 s that it was watched. Other commands said that the
  cluster is down, and named the certificate only in their last clause.
- **Cause:** A rejected certificate is a retryable error, which `PrintChanges` repeats silently and `DescribeCatalogOutage` words as an outage.
- **Possible fix:** Treat it as final, as `export` does. None has been tried.
- **Test:** The expected failures are `test_revocation_ends_the_follower_of_a_change_feed` and
  `test_revoked_administrator_is_not_told_to_start_the_servers`.

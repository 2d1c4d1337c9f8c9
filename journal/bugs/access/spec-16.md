# spec-16: a publisher can publish a part of a release that has a volume without a grant (open)

- **Found by:** an independent model-run test.
- **Symptom:** `release publish --only` was accepted, although docs/security.md excepts such a release. The other volume's content does not change, so
  nothing leaks. The client can also stage such a candidate, but not activate it.
- **Cause:** catalog/service/publisher_rights.cc exempts, on purpose, the volumes that a partial release leaves unchanged.
- **Possible fix:** Refuse it, as the page says and the test expects, or else correct the page and the test, and make `activate` agree. None has been
  tried.
- **Test:** The expected failure is `test_publisher_cannot_publish_a_part_of_a_release_that_has_a_volume_without_a_grant`.

# check3-6: the upgrade forgets the plain changes of a volume that requires transactions (open)

- **Found by:** an independent model-run test.
- **Symptom:** Under 0.5, half an asset was written outside a transaction, and `--transactions required` was then set. After `cluster upgrade`, a default
  publish released it.
- **Cause:** 0.5 did not record which changes were plain, and the upgrade infers that from the present setting: [the default release](../../default-release.md).
- **Possible fix:** Refuse once here too. That would also stop the next publish of every volume that has always required transactions.
- **Test:** `test_plain_change_from_before_the_upgrade_is_refused` in tests/upgrade, a strict expected failure.

# admin-10: with a clone, the runbook for damaged data never ends (open)

- **Found by:** an independent model-run test.
- **Symptom:** After a lost file had been restored in a volume and in its clone, `fsck` failed without listing a file, and `status --check` said "data
  at risk" until the clone was purged. Nothing named the clone.
- **Cause:** The clone's base is a hidden snapshot reference of the source, which keeps the lost object although no reader can reach it.
- **Possible fix:** Name the clone in `fsck` and in the runbook, or do not count objects that no reader can reach. None has been tried.
- **Test:** The expected failure is `test_fsck_succeeds_or_names_the_clone_once_a_lost_file_is_restored_in_both_volumes`.

# branch-12: the purge of a demoted volume that has a clone frees nothing (open)

- **Found by:** an independent model-run test.
- **Symptom:** The data that had been written since the clone stayed in the stores, and the volume could no longer be named.
- **Cause:** `TrimPurgedSource` skips a volume for which `CheckNotStaging` fails, which is also true of a demoted one. By the code, it likewise skips
  a source whose transaction is committing.
- **Possible fix:** Exempt only mirrors, and trim later in the other cases. None has been tried.
- **Test:** The expected failure is `test_purge_of_a_demoted_source_frees_the_data_written_since_the_clone`.

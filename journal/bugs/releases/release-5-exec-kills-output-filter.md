# `release exec` killed the filter of its own output

- **Found by:** an independent model-run test of the releases.
- **Symptom:** The log of a job was empty, with status 0.
- **Cause:** The outer process killed all its children at the end, including those of the shell that had executed it.
- **Fix:** It kills only after a signal has ended the inner process, and never a child that it had at its start.
- **Cost:** None.
- **Test:** `test_output_filter_of_calling_shell_outlives_job`.

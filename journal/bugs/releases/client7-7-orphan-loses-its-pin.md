# A process lost its pin if its parent exited during its first lookup

- **Found by:** an independent model-run test of the clients.
- **Symptom:** about 1 in 1,300 background processes of a running job got ESTALE for good, or another release.
- **Cause:** `/proc` shows the parent 0 for a process that is reaped during the read. The search took that for the top of the tree,
  and cached "no pin".
- **Fix:** unless that process is the first of its namespace, the search starts again, and accepts it only the second time.
- **Cost:** two searches for each new thread below a process that has entered the mount's PID namespace from outside.
- **Test:** `test_process_keeps_its_pin_if_its_parent_exits_during_its_first_lookup`. The trigger is a race.

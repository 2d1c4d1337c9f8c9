# During a publish, a creation below a moved directory failed with ESTALE

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** another host had moved the directory, and an unrelated rename on this host waited for the drain.
- **Cause:** that rename had the kernel's rename mutex, so the first path walk failed, and the second got the alias. The
  drain then asked for a third with ESTALE, but the kernel repeats a call only once.
- **Fix:** for 2 s after such an alias, the thread's creations and changes of names wait in their own request.
- **Cost:** they block reads in their directory meanwhile.
- **Test:** `test_creation_below_a_moved_directory_waits_beside_a_deferred_rename`.

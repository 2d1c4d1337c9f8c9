# `cp` wrote into the old volume of a reused name

- **Found by:** an independent model-run test of reused names.
- **Symptom:** Under `mount --all`, after an outage, `cp FILES DIRECTORY` failed for one file and put the rest into the
  volume that had lost the name.
- **Cause:** A lookup that times out returns the last known volume, because an error would detach the mounts below the name.
  Only the thread's next request failed, but `cp` keeps an `O_PATH` descriptor.
- **Fix:** After such a lookup, requests for the volume's root first confirm the name, and get ESTALE if it has changed.
  The mark survives a restart of the mount. Both names lead to one node, so the first lookup of the new name gives that
  node a new generation, upon which the kernel fails every descriptor from the old name with EIO. Before Linux 5.14, only
  the threads whose lookups failed are refused from then on.
- **Cost:** A working directory in that root also gets ESTALE, and then EIO.
- **Test:** `test_descriptor_from_a_lookup_that_has_timed_out_does_not_reach_the_old_volume`,
  `test_descriptor_of_another_thread_does_not_reach_the_old_volume_after_its_new_name_was_used`, whose case `5.13` is an
  expected failure.

Since 0.5, `mount --all` is refused before Linux 5.14 (`test_mount_of_all_volumes_is_refused`), which closes the remaining case.

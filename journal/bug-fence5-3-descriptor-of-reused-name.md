# `cp` wrote into the old volume of a reused name

- **Found by:** an independent model-run test of reused names.
- **Symptom:** Under `mount --all`, after an outage, `cp FILES DIRECTORY` failed for one file and put the rest into the
  volume that had lost the name.
- **Cause:** A lookup that times out returns the last known volume, because an error would detach the mounts below the name.
  Only the thread's next request failed, but `cp` keeps an `O_PATH` descriptor.
- **Fix:** After such a lookup, requests for the volume's root first confirm the name, and get ESTALE if it has changed.
  Once a lookup has reached the volume by its new name, that applies only to the threads whose lookups failed, since the
  kernel's requests do not tell the two paths apart.
- **Cost:** A working directory in that root also gets ESTALE until the new name is looked up.
- **Open:** Another thread can use the descriptor after that lookup: both names lead to one node, and a request names only
  the node and the thread. Refusing all threads would lock out the users of the new name. The mark is also lost at a
  restart of the mount.
- **Test:** `test_descriptor_from_a_lookup_that_has_timed_out_does_not_reach_the_old_volume`.
  `test_descriptor_of_another_thread_does_not_reach_the_old_volume_after_its_new_name_was_used` is expected to fail.

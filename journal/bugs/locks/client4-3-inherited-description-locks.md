# A new open file kept the locks of a closed one

- **Found by:** an independent model-run test of the clients.
- **Symptom:** an `F_OFD_SETLK` lock stayed after its file's close, until an unrelated open of that file was closed.
- **Cause:** readahead delayed the RELEASE, and the next open got the same lock owner, which is a kernel address. The
  mount kept one handle for each owner, so the late RELEASE found no lock of its own.
- **Fix:** the mount also records which handle has last set each range, and a RELEASE unlocks those.
- **Cost:** the retained record of an open file has each locked range twice.
- **Test:** `test_new_open_file_inherits_no_lock_of_a_closed_one_whose_release_is_late`.

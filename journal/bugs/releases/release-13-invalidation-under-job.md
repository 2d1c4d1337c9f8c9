# A retiring release lost its submounts, and `getcwd` failed in it

- **Found by:** an independent model-run test of the releases. It includes release-6.
- **Symptom:** A job read the file of the release in place of its bind mount; `getcwd` gave ENOENT for 100 ms at a
  time.
- **Cause:** The probe for use is `d_invalidate`, which unhashes the entry and detaches all mounts below it.
- **Fix:** A fresh search of `/proc` precedes each probe, and skips a release that has a mount, a root directory, or
  a user of its top directory. FUSE_EXPIRE_ONLY was rejected by reading: in Linux 6.12 it frees no cached child, so no
  release would retire.
- **Cost:** A mount below a release keeps it from retiring. A use that begins between search and probe, or that
  `/proc` hides, is not protected.
- **Test:** `test_mount_below_retiring_release_stays_attached`,
  `test_working_directory_keeps_its_path_in_retiring_release`.

# The root of a renamed volume kept its old owner in the kernel

- **Found by:** a reading of the fix of fence5-3, which had caused it; a test reproduced it.
- **Symptom:** under `mount --all`, once a volume's name had been reused during an outage, the kernel's copy of that volume's open
  root no longer followed another host's `chown`. The kernel checks `fchmod` against that copy.
- **Cause:** the root had a new generation, but `InodeProbe` opened it by a file handle with the old one, and got ESTALE.
- **Fix:** the probe adds the file system's generation of the node, as a LOOKUP's reply does.
- **Test:** `test_open_root_follows_another_hosts_chown_after_its_former_name_was_reused`.

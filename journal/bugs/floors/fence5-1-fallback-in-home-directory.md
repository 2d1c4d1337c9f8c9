# A mount waited for its user's home directory

- **Found by:** an independent model-run test of the floors. It was a regression of the fix of KB19.
- **Symptom:** A mount that held its user's home directory deadlocked at a restart, a takeover or, with `--all`, its first
  call. A stopped mount with the home directory blocked the restart of others.
- **Cause:** The serving process examined and read the floors' fallback directory, in the default state root, synchronously.
- **Fix:** Each access first resolves the path against the mount table, one component at a time, and stops before any
  file system that is neither the root nor a local one. Loop and NBD devices do not count as local, because a volume may
  back them; a device mapper target on top of one is not detected.
- **Cost:** A user whose default state root is not local has no fallback, so KB19 applies if the state disk fails.
- **Test:** `tests/fault/test_home_directory.py`.

**Since 0.5** a host [fails closed](../../floors.md) instead. The fallbacks, their timeouts and their tests are gone.

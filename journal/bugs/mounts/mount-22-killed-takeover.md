# After a killed takeover, the next server aborted

Found by an independent model-run test of mounts.

Cause: The killed command's server went on, while the old supervisor started a second one, which indexed memory that the
first kept changing.

Fix: The new server holds the channel to the old supervisor until the commit, and returns the mount if its own supervisor
dies before it.

Test: `test_killed_takeover_returns_mount_to_old_supervisor`.

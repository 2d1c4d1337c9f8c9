# umount in an outage leaves both processes (open)

Found by an independent model-run test of mounts, with `--write-back --io-timeout 0`.

Cause: The server waits until it has saved the buffered writes.

Failed attempt: A timeout of 10 s around `VolumeTable::Shutdown` was built. The processes then exited, but the file lacked the buffered write after the
outage, which `test_unmounted_server_saves_its_buffered_write_after_an_outage` now checks. It was undone.

No exit can pass that test: the write exists only on this host, no server is reachable, and afterwards no process is left to send it. A copy on the
local disk (not built) would reach the volume only if the path were mounted again. The waiting server saves it and exits when the outage ends.

Expected failure: `test_processes_exit_after_unmount_in_outage`.

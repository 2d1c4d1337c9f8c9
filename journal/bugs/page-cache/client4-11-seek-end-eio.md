# `SEEK_END` failed with EIO beside `sendfile`

Found by an independent model-run test of live mounts: about one seek in 1,000 while another host rewrote the file. A regression of
the fix of mount-11.

Cause: The mount tried once to lower the kernel's size. A concurrent page read can outdate the probe, or lower the size again.

Fix: It repeats the attempt for up to 30 s.

Test: `test_seek_end_succeeds_beside_sendfile_while_another_host_rewrites_the_file`. It is a race, which failed in one of two runs
without the fix.

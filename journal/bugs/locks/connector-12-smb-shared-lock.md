# An SMB shared lock ended with another handle

Found by an independent model-run test of the connectors, also on a local disk.

Cause: Samba's `posix_lock_list` omits each range that its process has already locked, which suits locks of a process. But smbd
takes locks of open file descriptions. So the second handle had none, and the first handle's close ended the only one. An
unlock through the second handle ended nothing.

Fix: All handles that one smbd has opened on a file have one lock owner, whose locks end with an unlock through any of them,
or with the last of them. Handles from before a takeover from 0.3 keep their own owners.

Cost: Each open with `O_NONBLOCK` reads the caller's name from `/proc`.

Test: `test_shared_smb_lock_lasts_as_long_as_either_handle_has_it`.

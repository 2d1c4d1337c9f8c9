# `getcwd` failed in a retiring release below a bind mount of `releases`

An independent model-run test of releases found it. With `releases` bound to `/versions`, a process in `/versions/1` got ENOENT
from `getcwd` whenever the mount probed the retiring release 1.

**Cause.** The fix of release-13 recognized a release's directory only by the path suffix `/releases/N`.

**Fix.** A working directory, root or descriptor whose last component is N is compared with the device and inode number of
`releases/N`. The name alone would let a directory such as `shots/1` block the retirement of release 1.

**Cost.** Up to two `statx` calls for each such path, without a request to the file system.

**Test.** `test_working_directory_keeps_its_path_below_bind_mount_of_releases` in `tests/integration/test_release_retirement.py`.

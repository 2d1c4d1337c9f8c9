# KB4: syncfs saves nothing with --write-back

It was a known issue, which an independent model-run test reproduced: `sync` and `syncfs` succeeded, and a crash then lost the writes before them.

Cause: `fuse_sync_fs` returns 0 without a request unless `fc->sync_fs` is set. In Linux 6.12 only virtiofs does that (`fs/fuse/inode.c:730`,
`fs/fuse/virtio_fs.c:1789`).

Fix, from Linux 6.18 on: the kernel also sets it for the type `fuseblk`, which a probe confirmed on 7.3. So a write-back mount takes that type, with an empty loop device.

Fix, before 6.18: the mount takes that type too, and keeps a page of its loop device dirty. Both calls write that page and wait for it, and the mount
answers the write after a flush ([sync-relay](../../sync-relay.md)). 0.5 had declared this case impossible, because it looked only for a FUSE request.

Fix, everywhere else (without root, in a container, after a takeover of a mount of the type `fuse`): the mount buffers nothing, unless it has `--allow-unsafe-sync`.

Cost: The type is `fuseblk.rowan`. The host's `sync` waits for such a mount, also in an outage. The last unmount waits for the reply to DESTROY, so
the mount's own unmount is forced, and no mount outside the initial mount namespace takes that type: its last process could wait in its exit.
A running mount of 0.5 on a kernel before 6.18 has the type `fuse`, so after a takeover it has the speed of a default mount until it is mounted again.

After `umount -l`, the serving thread could drop the last reference in its own read of a `/proc` entry, and then waited for its own reply to DESTROY.
This was found by reading, and reproduced with an injected `umount2`. Another thread now checks that thread's kernel stack each second, and answers.

Tests: `test_mount_syncfs.py`, on the host's kernel and on Debian's 6.1. No real kernel before 6.1 was run, nor one without `CONFIG_BLK_DEV_WRITE_MOUNTED`.

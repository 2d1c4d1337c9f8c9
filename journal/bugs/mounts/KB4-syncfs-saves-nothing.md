# syncfs saves nothing with --write-back

It was a known issue, which an independent model-run test reproduced.

Cause: `fuse_sync_fs` returns 0 without a request unless `fc->sync_fs` is set. In Linux 6.12 only virtiofs does that (`fs/fuse/inode.c:730`,
`fs/fuse/virtio_fs.c:1789`).

Fix: Linux 6.18 also sets it for the type `fuseblk`, which a probe confirmed on 7.3. So a write-back mount takes that type, with an empty loop device.
A tracepoint was rejected: it reports a sync, but cannot delay its return.

Cost: The type is `fuseblk.rowan`. The host's `sync` waits for such a mount, also in an outage. The last unmount waits for the reply to DESTROY, so
the mount's own unmount is forced, and no mount outside the initial mount namespace takes that type: its last process could wait in its exit.

After `umount -l`, the serving thread could drop the last reference in its own read of a `/proc` entry, and then waited for its own reply to DESTROY.
This was found by reading, and reproduced with an injected `umount2`. Another thread now checks that thread's kernel stack each second, and answers.

Still open before 6.18, in a container, without root, and after a takeover that adds `--write-back`: the kernel sends no request there.

Tests: `test_mount_syncfs.py`. Expected failure: `test_syncfs_saves_buffered_writes_after_a_takeover`.

# host-7: another host's chmod deadlocked a write to a mappable file

Two independent model-run tests found it (also as record-4). The write and every `stat` of the file hung until the writer was killed. A takeover, or `ln` and `rm` on the same host, did the same.

A WRITE waited for the update of the kernel's permissions. That update's probe waited in the kernel for the write, which keeps a partial page locked.

A write through a cached handle no longer waits for an update. A bounded wait lost: it would stall each append for its whole timeout.

Cost: such a write can make the kernel discard the probe's reply, so an update may need more of its 32 attempts. If all fail, the mount still
repeats the permission checks itself.

Test: `test_appends_go_on_beside_another_hosts_chmod`, on the real kernel. The simulated kernel still has no page locks.

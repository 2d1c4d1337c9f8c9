# KB45: RocksDB 7.8.3 can crash at close, and delete its valid manifest

**Found by** reading RocksDB's later release notes ([RocksDB](../../rocksdb.md)).

**Not reproduced.** strace failed the writes, the flushes or both of the current manifests, with ENOSPC or EIO. After 2 s of `rowan gc`, the
node got SIGTERM with the fault still on, and was restarted. That was done 6 times to a store and 6 times to a meta server. RocksDB logged the
failed manifest write in all 6 of the store's runs, and in 1 of the meta server's. No node crashed, the cluster became healthy each time,
`fsck` passed, and all files were intact.

Not tried: a fault that also hits the new manifest of the recovery. The review of RocksDB's source was not repeated. There is no test.

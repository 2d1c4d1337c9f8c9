# The host's disk cache

The problem: a host that remounts or reboots loses the kernel's caches, and 6,000 of them would fetch the same unchanged
textures again. A cache on disk must never be the source of a wrong byte, and must not slow the read that fills it.

| Option | Verdict |
|---|---|
| The stores' object log | Reasoned: it flushes every batch, brings a RocksDB into each mount, and has no eviction order. |
| One file per cached file | Reasoned: a creation and a directory update per small file, and partly read files need a map of valid ranges that survives a crash. |
| Keyed by payload object, as at a site | Reasoned: a hit would still need the file's extents from a site, and compaction would end the entry. |
| Segments with an index file, keyed by volume, inode, content version and offset (built) | The key is the one that already gives an unchanged file one inode across releases. |

Nothing is synced, and there is no recovery. Each entry's checksum is seeded with the cluster id and the entry's key, so a
torn write, a damaged index record and another cluster's state directory all give the same result: a miss.

Entries are whatever ranges the kernel asked for, cut at 128 KiB. Aligned blocks would simplify the lookup, but would turn
a cold 4 KiB read into a larger one. The reply does not wait for the write, a queue of 64 MiB drops what the disk cannot
take, and the write bypasses the page cache, which has the same bytes already as pages of the mount.

Batches first waited 5 ms. A cold task's misses are serial and about that far apart, so each cost a data write and an index write. They now wait
250 ms, and reads use the queue meanwhile. In a host's profile on tmpfs, the thread that writes fell from 6.4% to 1.5%, one run each.

Eviction deletes the oldest of 32 segments. A hit in that segment copies the entry forward, so that a texture which every
frame reads outlives any number of one-time reads.

Names and attributes are not cached on disk. Measured with 2,000 files of 64 KiB: comparing the whole tree after a remount
receives 0.12 MiB instead of 125 MiB. A cold comparison took 1.11, 1.14 and 1.13 s with the cache, and 1.19, 1.00 and
1.03 s without, alternating on an idle machine: a cost of up to a tenth is not excluded.

The queue first held slices of the receive buffers, and a batch of 2 MiB was copied into a huge page. Each reply then faulted a new buffer in. Now an insertion
copies into a batch of 1 MiB: 2,083 faults per cold task instead of 2,937, against 1,232 without the cache. With guesses,
1,800 of a task's 3,900 faults were still in new batches. Keeping the last written one saved 400. The rest are probably bursts that outrun a busy disk.
Those counts are of a build that wrote the batch without the copy into a huge page. That was undone, because a virtual disk needs 60% longer for small pages (`direct-writes.md`).

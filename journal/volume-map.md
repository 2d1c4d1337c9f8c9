# The volume map

## Problem

One state machine must apply 150k random 4 KiB writes/s on one core, hold more metadata than memory, take snapshots in
O(1), produce a difference in time proportional to the change, and count object references exactly. All replicas of a
shard must reach the same records although their caches differ. Only the chosen design was built. The alternatives in
the next section were reasoned about, not measured.

## Decisions

**Versions.** Live records and history are separate tables, and a record moves to history only if a snapshot covers it.

- One table with the version in the key makes snapshot scans simpler, but every live listing and truncation then steps
  over history.
- A copy-on-write B-tree gives differences for free, but on top of RocksDB it is a tree in a tree, and needs reference
  counts for its own nodes.
- A change log per snapshot interval must be merged when a snapshot in between is deleted. Two indexes of the *records*,
  by creation and by replacement, need no merge: an entry goes when its record does.

The stamp is the last snapshot's version plus one, not the commit's version. It stays constant between snapshots, so
only the first write to a record after a snapshot touches the indexes. Each snapshot takes a version of its own, which
keeps background reclamation (it advances no version) out of existing snapshots.

**Extents** are stored in chunks of 256 KiB of file range. A record per extent would make each overwrite a range scan.
Variable-sized pages are denser for large files, but a miss is a seek instead of a Bloom-filtered point read. With 1 MiB
chunks a cold 4 KiB write would re-encode up to 256 extents. Extents are fixed-width, so encoding a chunk is one copy.

**Large truncations** delete 32 chunks and leave the rest under a marker in the inode: a chunk range and a version.
Chunks at or below that version read as holes. An epoch in the chunk key would handle truncation to zero only; the marker
also serves partial truncation and hole punching. Allocated bytes are min(mapped, size) until the marker is gone.

**Directory entries** are keyed by a 63-bit hash of the name, which is also the cookie. A counter would give better
locality for a cold `ls -l`, but needs two records per entry, and a loop that renames each listed entry would not end.
A hash collision refuses the second name.

**The cache** leaves only in-place changes dirty. Creations, deletions and first writes after a snapshot go to the
write-behind store at once, so scans never need a flush and never depend on what is cached.

**Compaction** scans chunks, and looks up each extent's object. A reverse index would double the writes of the hot path.
Objects under 80% live are moved, which bounds space at 1.25 times the live bytes.

**Sites** number their snapshots locally, in the order of arrival, so an older release can follow a newer one. Abort,
deletion of the last snapshot and a change of base are one mechanism: a local difference applied to the live records.

## Measurements

`volume_benchmark DIRECTORY 1 200000`: RocksDB, default caches (128 MiB and 32 MiB), uniform random keys, CPU time of
the event loop thread in microseconds per operation. It excludes RocksDB's own threads. The machine (AMD EPYC, 32 cores)
had a load average of 20 to 57 from other work. Three alternating runs:

| Operation | First version | Current |
|---|---|---|
| Sequential 1 MiB write | 9.6, 5.6, 9.1 | 9.9, 10.6, 8.3 |
| Random 4 KiB write, 1 GiB volume | 2.95, 2.86, 2.80 | 3.28, 3.12, 2.63 |
| The same after a snapshot | 4.8, 3.7, 3.7 | 3.6, 3.7, 2.8 |
| GetExtents of 4 KiB | 1.77, 1.33, 1.15 | 0.75, 0.77, 0.51 |
| GetExtents, file unchanged | 0.08, 0.08, 0.09 | 0.09, 0.06, 0.07 |
| Create, write and close | 27.8, 24.2, 20.1 | 21.3, 18.6, 16.4 |
| Unlink and reclaim under a snapshot | 68.5, 66.6, 56.5 | 50.7, 44.9, 46.7 |

The three changes were timed together; each acts on different rows.

- Guessing an extent's position before the binary search (18% of the profile) halved GetExtents. It did nothing
  measurable for writes, which then miss the CPU cache elsewhere in the chunk.
- Not reading the store for new inodes and appended chunks saved about 20% of a creation. The sequential write row
  cannot show it, because a block volume has its full size from the start.
- Taking a history copy from the cache instead of the store saved about 25% of an unlink.

Beyond the cache, single runs:

| Case | Microseconds |
|---|---|
| Difference of 100 files among 10,000; among 1,000,000 | 541; 896 |
| Random lookup among 1,000,000 files | 24 |
| 32 GiB volume: random 4 KiB write | 7.0 (first version), 10.1 (current, at higher machine load) |
| 32 GiB volume: GetExtents | 3.2, 4.1 |
| 32 GiB volume: random write after a snapshot | 29, 38 |

So 150k writes/s holds while the written chunks fit the cache (2.2 KiB per fully fragmented chunk, or about 14 GiB of
volume by calculation), and is missed for uniform writes beyond it. The first write to a fragmented chunk after a
snapshot adds a reference for each of its extents, which is the likely cost of the last row. Moving the references with
the chunk, and counting only differences between versions, avoids that ([snapshot-compaction.md](snapshot-compaction.md)).

## Wrong guesses and failures

- A scan that ended a page at a byte limit would have made reclamation depend on which chunks were flushed. Live scans
  now stop by count only. The model test compares two shards with different caches byte for byte.
- Compaction through the creation index returned a chunk twice when history held an older version of it. The model test
  caught it; an index entry now counts only if its stamp is the live record's.
- Nine safeguards were removed in turn, and the tests caught eight. The ninth was redundant and was deleted.

## Open

- Extents that CopyRange shares count once per copy, so compaction can overestimate an object's live bytes, and moving
  a shared extent unshares it.
- A flush encodes every dirty chunk in one step, up to the cache size.

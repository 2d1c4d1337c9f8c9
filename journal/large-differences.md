# Large differences between releases

A second publish of 750,000 new files took 200 s in version 0.4, and 255 µs of the leader's loop per file, against 9 µs for a first one.
`release status` showed `waiting` all that time. A profile had 92% of the loop in `FindChange`, which made two point reads and opened a
RocksDB iterator for each index entry, once for each of the two root sites. Each of the 40 sites with children then did the same for
each child, and only after it had the whole difference.

## Reading

| Option | Result |
|---|---|
| Store the values in the index of creations | Reasoned: doubles the writes of every mutation under a snapshot, and needs a new format. |
| Scan the whole live table | Reasoned: proportional to the volume, not to the change. |
| Sort all keys of the interval, and merge once | Reasoned: 360 MB for 5 million files, and a cursor that no other leader can continue. |
| Merge each 256 index entries with the live and history tables (`RecordBatch`) | Chosen. Within one stamp the index is in key order, and new files have consecutive numbers. |

The pages and cursors are unchanged, which reverts need: they apply the same pages inside log entries. New files take under one seek per 50 records,
where they took three or four per record (`RecordBatchTest`). A scan steps over tombstones without counting them, so a run ends at a gap of
32 inode numbers; after 16 records that no key names, it falls back to seeks or point reads. A difference of every second file thus makes
more, but cheaper, reads than before.

## Where it is read

| Option | Result |
|---|---|
| On a follower | Reasoned: its loop applies as much as the leader's, and it is missing after a failure. |
| From the last checkpoint alone | Reasoned: it may precede the freezing of the snapshot, and so name objects that compaction has since deleted. A forced checkpoint would delay every publish. |
| On a reader thread, from a snapshot of the store with its unwritten updates (`DifferenceServer`) | Chosen. The first 128 entries are read on the loop, so a small release creates no snapshot. |

The snapshot and the cached pages last for 10 s, and are dropped earlier when another snapshot of the volume is frozen.

## Sites

| Option | Result |
|---|---|
| All sites read the leader's cached pages | Reasoned: 40 times the bytes through the leader's TLS, 4 GB for 750,000 files. |
| Sites stream what they have applied, as for a first release | Needs cursors that are valid everywhere, and so key order across all stamps. Every pin adds a stamp, and each would cost a seek per page. |
| Each site is a caching proxy for the shard's pages (`DifferenceRelay`) | Chosen. All levels of the tree apply at once, and a site whose parent fails keeps its cursor. |

A relayed child can finish before its parent, which then does not know the objects that the child asks for. So the child waits for
the parent's map before it fetches payload. A late site still gets a difference that a complete peer computes.

With the leader out of the way, a site's loop was the limit, at 27 µs per file. 37% of that looked up each new chunk in the base
snapshot, with a seek, and 25% read records that did not exist. `PreloadRecords` fills the cache for a page by the same merge.

## Measurements

Single runs with two sites, on 32 cores whose load average was 75 to 200, so the durations are upper bounds. The figures of 0.4 are from an earlier day.

| Build | New files | First publish: duration, the leader's busiest thread | Second publish |
|---|---|---|---|
| 0.4 | 150,000 | 2.7 s, 11 µs per file | 32.6 s, 208 µs per file |
| Merged reads off the loop | 100,000 | 5.2 s, 5 µs | 8.5 s, 7 µs |
| With `PreloadRecords` at the sites | 150,000 | 5.9 s, 4 µs | 8.5 s, 6 µs |

On an idle 32-core machine, that build published 750,000 new files in 10.1 s, and as many more in 17.2 s. Writes to another volume had a p99 of 11 and 13 ms.

## The site's loop

The loop was busy for under half of that time. It waited for each checkpoint of 2 MiB, and a third of its work was the growth of the record cache's index,
for records that nothing read again. The three builds below ran side by side, three times, with 150,000 new files and a load average of 50 to 100.

| Build | First publish, s | Second publish, s | The loop's CPU time in the second, s |
|---|---|---|---|
| Before | 2.1 / 2.5 / 3.0 | 4.2 / 4.9 / 5.0 | 1.87 / 1.79 / 1.84 |
| The job continues during one checkpoint | 1.5 / 2.1 / 2.6 | 2.7 / 4.2 / 5.1 | 1.83 / 1.89 / 2.56 |
| Also, a page's records leave the cache after it | 1.5 / 1.9 / 2.1 | 2.5 / 3.8 / 4.2 | 1.11 / 1.27 / 1.26 |

**The goal of 10 s for a second publish of 750,000 files is still not shown.** The last build ran at that size only with a load average of 95, and took 10.4 and 24.6 s. In
the second, the site's loop used 7.3 s and its RocksDB writer 6.2 s, so 10 s needs both busy nearly throughout. Sorted tables that a worker builds from the pages would remove most of both.

A later run at that size, in memory and with a load average of 68, took 9.0 and 10.3 s.

Two later attempts gained nothing that single runs with 250,000 files could show, and were dropped. RocksDB's hint for ascending insertions left the writer at 1.7 s of CPU time,
against 1.5 and 1.8; Debian's library seems to be built with assertions, which compare the keys again. Prefetching a page's slots of the record cache left the loop at 1.8 s, against 1.8 and 2.0.

# The object log

## Problem

A store must make many small objects durable with few flushes, stream large ones at disk speed, restart in a time that
does not depend on its data, return space after deletion, and keep deleting when it is full. All server roles together
have 15 µs of CPU per 4 KiB read and 100 µs per write, and a write is stored three times.

## Options (reasoned about, not built)

- **A file per object**: a create, a flush and a directory flush each, and no group commit.
- **Objects in RocksDB or its blob files**: its compaction rewrites payload on its own schedule, a range read fetches the
  whole value, and a full disk stops deletions, because a deletion is a write.
- **An extent allocator over one file**: no compaction, but the allocator's state must be durable with each put, and
  4 KiB objects fragment it.
- **Segments, with the index written behind them** (chosen): one write and one flush per batch, and the index can be
  thrown away.

## Decisions

- **Checksums are interleaved with the blocks**, in the same form on the wire and on disk. A table before the data would
  make every range read two reads. The price is one copy at the writer, shared by three puts, and one at the reader,
  which the cache needs anyway so as not to pin network frames.
- **The salt is in the file name**, not in a segment header, whose loss would take the segment with it. It makes the
  records of a recycled file invalid, and also a segment file that a user stores in a volume.
- **No tombstones.** A deletion needs no log space, and compaction need not carry tombstones until older segments are
  gone. A crash can bring dead objects back, which the orphan sweep must handle in any case.
- **Replay does not tell a torn batch from damage.** It skips both. Every restart ends with a comparison against the
  peers (`placement.md`), so nothing depends on the difference.
- **Writes end on a page boundary** without moving the append offset there. Aligning records instead would double the
  space of a lone 4 KiB object, which takes 4,152 bytes.
- **Garbage may reach 20% of the live bytes, plus what was put in the last seconds.** A fixed 20% would make a busy log
  copy segments that are about to die by themselves. The allowance has a half-life of 4 s, and is cut as the log fills.
- **New objects may fill 93% of what the compaction reserve leaves**, which is 81% of a small log and 93% of a large
  one. Repairs may fill 95%, and relocations 98% (`failover.md`).
- **If another program has filled the disk**, an empty segment is removed even though the checkpoint failed. A crash then
  costs an index rebuild; waiting would never free anything.

## Measurements

`object_log_benchmark`, one log on ext4, on a 32-vCPU VM whose disk and cores were busy with other work (load average 15
to 35). Only alternated rows compare. CPU is that of the whole process, and includes computing the checksums.

| 4 KiB puts, one at a time, growing log | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Appending | 830/s | 323/s | 351/s |
| 256 KiB of zeros written ahead | 336/s | 820/s | 889/s |

Writing zeros ahead turns most flushes into overwrites before there is any segment to recycle. It won two of three runs
by 2.5x and lost one by as much, so the noise is as large as the effect. It stays because the raw figures (180 µs to
overwrite and flush, 375 to 430 µs to append) predict the gain. It raises the bytes written per put byte from 1.5 to 2.5
at this depth, and costs nothing for batches above 64 KiB. Recycling was not measured by itself.

| 1 MiB streams | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `dd bs=8M oflag=dsync` | 172 MB/s | 435 MB/s | 350 MB/s |
| `dd bs=8M oflag=direct,dsync` | 620 MB/s | 561 MB/s | 392 MB/s |
| The log, 16 puts in flight | 428 MB/s | 445 MB/s | 428 MB/s |

The log reaches what buffered writes with a flush reach. One batch is in flight at a time, so the disk idles while the
next is copied into the page cache. Overlapping the two, or direct I/O, is the remaining gain; neither was tried.

| Single runs, 256 in flight | Rate | CPU each |
|---|---|---|
| 4 KiB puts | 34,000/s | 11 µs |
| 4 KiB puts, each with a random deletion | 38,000/s | 21 µs |
| Random 4 KiB reads from the page cache, 1,000 objects | 530,000/s | 1.9 µs |
| The same over 100,000 objects, just after a restart | 134,000/s | 7.5 µs |

Reopening took 0.03 to 0.14 s with up to 0.8 GiB in the log.

Overwriting 500 MiB of 64 KiB objects at random for 25 s ran at 323 MiB/s with 1.01 bytes written per byte put, and the
files took 5.7 times the live data: that is the allowance for recent puts, which trades free space for copying. The
simulator checks that the files are back within 1.3 times the live data a minute later, and that a full log can be
overwritten continuously.

## Wrong guess

A full log was expected to accept one object after each deletion of the same size. When the limit comes from the file
system it does not, because the index shares the disk and moves the limit by a few KiB.

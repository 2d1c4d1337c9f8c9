# Where a render task's device requests, time and CPU go on one machine

The figures are from four 32-vCPU VMs (AMD Zen 3, one virtio disk without FUA, ext4 without a journal) that ran nothing else.
Their hosts had other guests: one build gave 20 tasks/s while its vCPUs waited for the host, and 142 a minute later. Unless a row says
otherwise, it is one wave of 5 s with 32 tasks and a fifth of the default assets. Compare only within a table, and trust
differences above 15%. `docs/performance.md` has the final figures.

## Problem

The wave stood at 101 tasks/s with the disk 98% busy, and at 125 without a disk (`render-wave.md`).

The second limit was the gateways' loops. A task cost them 27 to 33 ms, so three of them were nearly saturated at 110 tasks/s,
and a write passes its gateway's loop at least four times. It took 12.5 ms in the mount, of which 4.2 were spent before and after
the gateway's handler. In memory the stores also spend 25 ms more per task on fresh pages, so tmpfs is no stand-in for an ideal
disk.

## Device requests of a task

A task makes 16 writes of 256 KiB, which are 96 fragments, and about 23 mutations. From the tracepoints `block_rq_issue` and
`block_rq_complete`, with the time between two completions charged to the later request:

| Per task | Requests before | Requests now | Share of the device's time now |
|---|---|---|---|
| Batches of fragments, 6.5 MiB | 40 | 23 | 33% |
| Their inodes and extent blocks, and those of short batches | 48 | 30 | 23% |
| Raft log records, on three servers | 16 | 15 | 12% |
| Inodes of the Raft logs and of short direct batches | 10 | 8 | 6% |
| Three copies of the log line, and witness records | 5 | 4 | 2% |
| RocksDB | under 1 | under 1 | 1% |
| Flushes, after the kernel has merged concurrent ones | 25 | 24 | 23% |

The first column is from another, busy machine. Two thirds of the time thus go to requests without payload. All batch sizes regulate
themselves: whatever makes one log faster gives it smaller batches, and the device stays 95% busy.

## Changes

| Change | Without it | With it |
|---|---|---|
| Hosts send fragments to the stores themselves: tasks/s, CPU per task | 100, 131 ms | 132, 108 ms |
| One direct stream per store, with recent puts in memory: the same | 95, 131 ms | 132, 108 ms |
| Its device writes per task, and the stores' CPU | 163, 42 ms | 113, 27 ms |
| The same change while the gateways were still the limit | 113 and 103, 150 ms | 106, 146 ms |
| No index lookup for a put into a new bucket: `ObjectIndex::Insert` in a profile of all processes | 2.4% | 0.9% |
| A window of 512 KiB for prefetching: cold start p99 with 2,000 small files, ms | 139, 141 | 107, 93 |
| One compositor thread per worker, not per frame: the benchmark's CPU, which peers save too | 15 ms | 14 ms |

**Recent puts.** Data fragments went through the page cache because a frame is read at once, and parity did not. So a store had
two streams, each with its own inode write, and the cached one needed a worker thread and fresh pages, whose zeroing was up to 9% of
all CPU time. Writing everything directly had been tried, and lost because the compositor then read from the disk
(`erasure-coding.md`). Now the store keeps the receive buffers for 1 s, up to 64 MiB, and bypasses the page cache while more than half
of those bytes are read in that time. Always bypassing it would send the first reads of a freshly filled volume to the disk.
Scrubbing and `fsck` never use these buffers.

**Cold starts** had become slower than in release 0.1 because a miss queued behind up to 256 prefetched small files. Without any
prefetching the p99 was 179 ms. The window for a miss's neighbors now follows the round trip, and is unchanged from 2 ms on.

## Tried without gain

| Experiment | Tasks/s | Against | Remark |
|---|---|---|---|
| Gateways pack large writes while 1 or 2 objects are in flight | 111, 118 | 106 | Only 1.8 and 1.2 writes per object; the wait costs what the messages save |
| The same with fewer transfer threads; and objects of 4 MiB | 103; 103 | 111 | |
| Gateways add a worker at 55% of a core, not 90% | 102 | 100 | Their CPU rose from 32 to 41 ms |
| No pacing of bulk connections | 117 | 132 | |
| One commit in flight per gateway | 106 | 132 | Half the commits, but as many Raft writes |
| All fragments through the page cache, in one stream | 86 | 103 | |
| At least 2 ms between a busy store's batches | 147 | 142 | A sixth fewer batches |
| One thread for a mount's links to stores, not four | 124 | 142 | |
| No polling at all | 131 | 132 | 98 ms of CPU against 108, but the small files take 37 ms instead of 26, and cold starts 79 instead of 62 |
| A directory per task | 115 | 103 to 115 | |

`fallocate` gains nothing, because the extent must still be converted: 1,486 against 1,499 MiB/s for seven writers of 256 KiB.
Writing zeros ahead would double the bytes. A recycled segment needs no allocation, but this file system still writes its inode
whenever the modification time has changed (`direct-writes.md`).

## Rooflines

Seven writers with `O_DIRECT` and `RWF_DSYNC` reached 5,997 appends of 256 KiB per second and 3,978 of 512 KiB, and 9,262 and 6,385
overwrites. So a synced append costs the device 82 µs plus 0.34 ms per MiB, and an overwrite 59 µs plus 0.19 ms.

| Bound | Calculation | Tasks/s |
|---|---|---|
| Device, while the logs grow | 25 appends, 16 overwrites and 6.5 MiB take 5.2 ms | 190 |
| Device, with three copies | 25 appends, 19 overwrites and 12.6 MiB take 7.5 ms | 135 |
| Latency without any queue | 4 tasks reach 31 per second, so a task takes 129 ms, and a write 4.1 ms | 250 |

The wave's 142 to 153 tasks/s are 75 to 80% of the first bound, and the ratio of the first two is 1.4. Twice the rate of MooseFS would
need 90% of the device from 32 callers that each wait for every write. A write passes about 18 wake-ups and two flushes in series, and
under load also waits for the batch in progress in both logs. With 64 tasks the rate was 155 against 132, and then the kernel's
lock on the output directory took 120 ms of each task.

## CPU

| Per task, ms | Benchmark | Live mounts | Release mounts | Gateways | Stores | Meta servers |
|---|---|---|---|---|---|---|
| With gateways on the data path, and recent puts | 16 | 30 | 17 | 32 | 30 | 12 |
| Now | 14 | 35 | 13 | 8 | 27 | 10 |

The profile is flat. Sleeping, waking and polling are a quarter of it and more when the host is busy, for about 1,100 context switches per
task. Copies are a tenth, AES-GCM 6%, and checksums and parity under 1% each. Three tenths of MooseFS's CPU time would be 62 ms, of
which the benchmark and its 260 lookups of `current` take 27 before any frame is written.

## A long wave

Device writes in MiB/s and the size of the stores, every 4 s:

| | 8 s | 12 | 16 | 20 | 24 | 28 | 32 | 36 | 40 |
|---|---|---|---|---|---|---|---|---|---|
| Wave of 40 s | 969 | 923 | 895 | 511 | 393 | 459 | 543 | 650 | 557 |
| Its stores, GiB | 5 | 9 | 12 | 14 | 14 | 14 | 11 | 11 | 11 |
| Dead objects kept for 1 s, not 5 | 970 | 781 | 555 | 566 | | | | | |
| Its stores, GiB | 6 | 9 | 9 | 10 | | | | | |

Compaction itself is free in the steady state: it reads under 1 MiB/s, and the stores recycle their segments. But a deleted frame kept
its space for 15 s: two reports of every session (I14), and then 5 s for reads in progress. Such a read times out after 1.8 s, so that
period is now 2 s.

The rate fell just when deletions began, but the likely cause is the virtual disk, probably its host's write cache: on another VM,
fio alone fell from 1,300 to 1,600 MiB/s to 432 after about 24 GiB into files of 21 GiB, whereas it had kept its rate for 29 GiB within files
of 7 GiB on the first. On that other VM, with the period of 2 s, a wave of 30 s stayed at 12 GiB and 136 tasks/s:

| | 8 s | 12 | 16 | 20 | 24 | 28 | 32 |
|---|---|---|---|---|---|---|---|
| Device writes, MiB/s | 1,026 | 990 | 1,014 | 646 | 1,027 | 985 | 773 |

The two lower intervals were not traced, and recycling did not bring the gain that the cheaper overwrites predict. More frequent reports
from busy sessions could save another 4 s of garbage, but one idle session on the volume would undo that, so it was not built.

## The same with floors, and the recommended wave

An idle VM, with the default assets and 6 s per wave. One run each, except that the first row has the range of three. Cached MooseFS made 84 tasks/s there, at 201 ms of CPU time.

| Experiment | Default: tasks/s | CPU per task, ms | Recommended: tasks/s | CPU per task, ms |
|---|---|---|---|---|
| None | 119 to 121 | 124 to 134 | 148 to 156 | 95 to 97 |
| `fs.fuse.max_pages_limit=256` | 119 | 122 | 149 | 93 |
| A directory per task | 129 | 121 | 176 | 88 |
| Everything on tmpfs | 146 | 141 | 192 | 96 |
| No disk caches on the hosts | 127 | 123 | 158 | 91 |
| Servers do not poll | 123 | 124 | | |
| Two threads for a mount's links to stores, not four | 119 | 122 | | |
| Bulk writes reach the device in pieces of 256 KiB, so that commits pass between them | 119 | 125 | 153 | 93 |
| `fallocate` of a bulk segment, which saves 0.6 metadata writes per batch | 121 | 126 | 155 | 92 |
| Both | | | 160 | 90 |
| Write-back pieces of 512 KiB; of 4 MiB | | | 142; 149 | 99; 86 |

None of these changes was kept, because one run does not separate 5% from the noise. Pieces of 4 MiB deserve a second look for their CPU time and their fewer commits.

- **The default wave waits for the device**, which is 98% busy with 24,000 writes and 4,000 flushes per second, at 950 MB/s. Its 16 writes are 152 of a task's 260 ms. Each has three
  synced writes in series, and each of those is three device requests: data, inode and flush. Half of the machine's cores are idle.
- **The recommended wave waits for the kernel's lock on the output directory.** Create, rename and unlink take over 60 ms each, and under 20 with a directory per task. Each of the 4 hosts has
  one such change in progress at a time, of about 9 ms. Without that lock the disk takes 1,395 MB/s and is 90% busy.
- **27 ms of a default task's CPU time are in the mounts' device threads**, and 4 of a recommended one's. The difference is the lookups of `current`, and the polling between them.

**A false wrong answer.** Two of 13 recommended waves reported a stale release. The benchmark took its floor after the job's pin, which lasts 11 ms, so
another task could see the new release in between. It now takes the floor before.

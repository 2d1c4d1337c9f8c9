# Fresh memory on the write path

## Problem

In the first render wave a 4 MiB frame cost 40 ms on gateways and 34 ms on stores, far more than its copies, checksums
and encryption. The cause was memory that had never been touched: each byte entered three page caches and two gateway
caches, and on a virtual machine a new page faults in the guest and again in the host.

| CPU per MiB, one run each | Busy machine | Quiet machine | MiB/s, quiet, 4 writers |
|---|---|---|---|
| Buffered write and `fdatasync`, new file | 5.0 ms | 3.4 ms | 827 |
| The same over cached pages | 0.44 ms | 0.25 ms | 2,523 |
| Direct write, new file | 0.68 ms | 0.22 ms | 2,021 |
| Direct write, overwriting | 0.49 ms | 0.16 ms | 2,271 |
| Touching anonymous memory | 0.86 ms | | |
| The same with `MADV_POPULATE_WRITE` | 0.71 ms | | |
| The same with huge pages | 3.9 ms | | |

For 4 KiB and `fdatasync`, direct I/O gains little (7,131/s against 6,348/s), so the Raft log stays buffered.

## Stores

| Option | Verdict |
|---|---|
| Direct I/O for everything | Reasoned: a frame is read back at once, and that read would use the disk and fault the pages in anyway |
| The same, with a cache of recent objects in the store | Reasoned: a second cache to size, which a restart empties |
| **Direct I/O for the two copies that readers do not prefer** | Chosen |
| Overlapping the direct and the buffered part of a batch | Reasoned: both can touch one large folio, and a failed invalidation is an I/O error |

`direct-writes.md` has since given standby copies their own segments. At first,
a batch with at least 128 KiB of standby copies writes them as whole pages, then the rest through the page cache, and
flushes once. The gaps cost at most 8 KiB. The log also keeps as many spare segments as about two seconds of puts fill,
because collection frees segments in bursts; that was not measured by itself.

| Quiet machine, one run each, before the switch to Reno | All buffered | Standby copies direct |
|---|---|---|
| NBD fill, 1 MiB writes/s and machine CPU each | 182, 15.9 ms | 209, 13.9 ms |
| 1 MiB overwrites | 115, 28.9 ms | 117, 21.5 ms |
| Render wave, tasks/s and machine CPU each | 77.3, 133 ms | 74.1, 135 ms |

The gain in the render wave that the first table predicts did not appear: the gateways' loops were the bottleneck, and
the saved page faults did not show in the CPU per task either. The change stays for the streams, and because the page
cache then holds three times as many distinct objects.

## Gateways

- A write above 64 KiB to a file no longer enters the payload cache: its next reader uses another gateway. Block volumes
  still cache every write, since one host writes and reads them. Until that cache is full, its page faults are a fifth
  of a gateway's CPU in a stream.
- Fetched runs of 128 KiB and more wait for a second hit in a queue of 64 MiB, so a stream reuses warm memory.

The two were not measured separately.

## Tried without gain

Huge pages for the whole heap (`MALLOC_CONF=thp:always`), against the cache and TLB misses that fill the profiles: 130k
reads/s against 140k under the peak load, at the same CPU per operation.

## Cold release mounts

Page faults were 37% of a cold mount's samples. Its anonymous memory after one task of the wave, from 4.6 MB, one run each:

| | MB | Faults |
|---|---|---|
| `--no-prefetch`, without the disk cache | 9.6 | 2,107 |
| `--no-prefetch` | 22.2 | 4,216 |
| Runs are freed with their last read, without the disk cache | 45.2 | 11,000 |
| The same with it | 50.3 | 11,253 |
| Guesses are also copied out of the receive buffer, without the disk cache | 30.7 | 7,393 |
| The same with it, and its batches halved to 2 MiB | 37.6 | 8,617 |

Freeing a run at its last read was expected to suffice. But one unread page kept its whole receive buffer, so each reply faulted a new one in. A copy is
cheaper than that. What remains is mostly the guesses themselves, which must be somewhere until they are read.

The disk cache already wrote past the page cache, but read through it, so a remounted host cached each byte twice. It now reads directly, and keeps
8 MiB of entries of which a read took only a part. The effect on the rate of a stream from that cache was not measured.

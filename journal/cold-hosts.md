# Cold hosts

## The problem

On the reference cluster, the released build's task spent 415 ms on texture tiles, 220 ms on small files and 60 ms on
geometry, of 1,200 ms in all (one task per host, mean of the first 10 s). Each tile, small file and directory was a round
trip of about 3 ms, one after the other. A raw TCP exchange there takes 1.5 to 3 ms plus 4.5 ms per MiB, so a round trip
costs as much as half a MiB of payload: fetching more than was asked pays, if a fair share of it is used.

The opposite case bounds the design. With assets of ten times the host's cache, a host may fetch at most 2 bytes per
distinct byte that it reads. Pages, the kernel's read-ahead and evictions already make that 1.5.

## How much to guess

| Option | Verdict |
|---|---|
| Whole files | Reasoned: 8 tiles of a 2 MiB texture are a tenth of it, and real textures are far larger |
| A fixed larger block | Reasoned: no size suits both a hot set that fits and one that does not |
| Doubling per miss in a file, from 256 KiB | Reasoned: saves only 4 of a texture's 9 first round trips, and still wastes on cold files |
| A credit that guesses spend and reads earn (built) | A first miss risks 1/48 of the credit, so the size of a guess follows the hit rate |

Fetched per distinct byte with `tools/benchmark_prefetch.py`, one run each, for textures of 2 and 64 MiB:

| Credit per byte of a hit, and of a miss | 2 MiB | 64 MiB |
|---|---|---|
| No prefetching | 1.50 | 1.49 |
| 1.5 and 0.12 | 2.11 | 2.17 |
| 1.2 and 0.05 (built) | 1.91 | 1.90 |

The first choice was a wrong guess: 1.5 bounds the bytes per byte that the kernel asks for, and the kernel's own 1.5
multiplies that.

## What to guess

The first version fetched around a miss, the small siblings of a small file, subdirectory listings and streams. On the
reference cluster, in ms per task, one run each on different sets of machines:

| | 1 task per host, before | After | 8 tasks, before | After |
|---|---|---|---|---|
| Small files | 222 | 105 | 147 | 95 |
| Textures | 415 | 174 | 276 | 80 |
| Geometry | 62 | 51 | 12 | 14 |

These three changes were not measured apart, but each acts on its own row. A task still waited about 20 ms for each
texture that it was the first to open, while the host's link was idle during the 400 ms of the frame. Two guesses use
that time, with a quarter of the window: the siblings of large files, after misses in three of a directory, and the
site's advice.

**Advice.** One list of hot files per site would mix up shots. So a site keeps each host's history, finds the four that
share most of the asking host's latest reads, and ranks what those have read. Hosts report their reads, because a site
that watched its requests would take guesses for reads and feed them back. Files are named by directory and name: an
artist's save replaces the inode, and the name lets a history outlive a release. The same history, resolved in a staged
release, is what a host warms before activation.

**One reply with a directory's small files** was not built. Requests of one event loop turn already share a write, so
plain reads do the same one round trip later, need no new message, and work against older sites.

**Pushing pages into the kernel** (`FUSE_NOTIFY_STORE`) was not built: it needs an inode that the kernel already knows,
and saves about 50 µs per read where a miss costs 3 ms.

## Near sites

A mount took a random site. It now probes all of them four times, over connections that it then closes, and keeps those
within twice the shortest round trip plus 3 ms. Taking only the nearest would send all hosts of a room to one site.

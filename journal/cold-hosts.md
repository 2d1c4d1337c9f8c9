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

## A small initial credit

The credit started at 256 MiB, and a first task spent most of it. At scale the sites' links and the hosts' CPUs are the limit, so
those bytes delay every other host. `tools/benchmark.py cold-tasks` runs one task on a new host, 2 ms from an idle site. On a busy machine,
two alternating runs, so only the counts are reliable:

| Task | Policy | MB | Packets with requests | Mount's CPU, ms | Site's CPU, ms |
|---|---|---|---|---|---|
| Wave | Credit of 256 MiB | 297, 272 | 2,341, 2,216 | 1,424, 1,415 | 918, 857 |
| | Evidence, 16 MiB | 46, 44 | 714, 720 | 490, 605 | 479, 432 |
| | `--no-prefetch` | 24, 26 | 771, 795 | 555, 576 | 395, 448 |
| `testtex` | Credit of 256 MiB | 292, 292 | 1,714, 1,777 | 1,258, 1,152 | 787, 645 |
| | Evidence, 16 MiB | 29, 29 | 374, 375 | 297, 291 | 210, 210 |
| | `--no-prefetch` | 19, 19 | 690, 676 | 306, 258 | 221, 240 |
| Blender | Credit of 256 MiB | 195, 196 | 1,108, 1,090 | 719, 1,071 | 425, 666 |
| | Evidence, 16 MiB | 190, 190 | 1,155, 1,055 | 585, 816 | 436, 591 |
| | `--no-prefetch` | 169, 169 | 234, 261 | 663, 510 | 615, 571 |

Three changes make up "evidence", and were not measured apart:

- A guess needs repeated misses in 256 KiB, in 2 MiB or in a directory. Guesses after a first miss use only credit that reads have earned.
- The unit is a run of pages and no longer a block, so a guess never repeats the misses that caused it.
- One request carries up to 64 ranges. An earlier section rejected that because requests share a write; but the site admits, and the host's
  window counts, each request, so 44 small files need five round trips of a window that doubles (reasoned).

**The second miss alone was a wrong guess.** It suits `testtex`, whose tiles are clustered. The wave's tiles are uniformly random, and two of
nine reads share a block by chance. In a model of the wave's 80 textures, as means of ten seeds:

| Rule | Misses, first task | MB | Misses per task, over 8 | MB |
|---|---|---|---|---|
| None | 642 | 16.7 | 470 | 11.6 |
| Second miss in 256 KiB, without a credit | 465 | 47.2 | 265 | 28.6 |
| Only 2 MiB at the tenth miss, 16 MiB of credit | 443 | 34.7 | 298 | 17.6 |
| Both, and more misses per block as the credit falls: 16 MiB | 454 | 36.0 | 306 | 17.5 |
| **The same with 12 MiB** | 462 | 33.3 | 319 | 16.7 |
| 8 MiB, with a slower fall | 495 | 28.8 | 344 | 15.7 |

So the credit also chooses the rule: failed block guesses lower it, and the rest is kept for regions. A read of guessed pages earns 16 KiB besides
its bytes, because it saves a message; without that, clustered tiles at a hit rate of a half would drain the credit. With 12 MiB the wave's task
receives 42 MB for the 25 that it needs.

**What stands in the way.** About 36 of the wave's textures are opened once, and their 324 reads are unpredictable and serial. Avoiding them takes
those textures whole, 72 MB. So at 40 MB and an idle site the synthetic task must be slower than with 256 MiB, by about 324 round trips.

## On 6,400 hosts

With 50 hosts on 4 cores and 160 per site, hosts received 41 MB per task for 23 that they needed. Every machine was short of CPU time, and no link was full.

- Sites admitted guesses with a loop that was 68 to 86% busy, because they watch only their sockets and their admission queue. **That is open.** 74d57ebb counted the replies
  of a loop above 60% with 32 connections as late. It was reverted: its simulation test also passed without it, and a stricter one showed no refusal with it, for an unknown reason.
- The sampling of sockets took 7% of a site, over the links of all hosts that had probed it. It now skips links without reads.
- The search of `/proc` for open releases (`monitoring.md`) took 32% of a host machine: each of 50 mounts read the maps of all processes, every 30 s.
  It now waits until the mount's reads pause, for at most 2 minutes, and afterwards checks only one known user of each release.

No change of these two sections was timed on an idle machine, and `tools/benchmark.py prefetch` was not run again.

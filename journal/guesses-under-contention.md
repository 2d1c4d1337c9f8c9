# Guesses when cores or sites are the limit

## Problem

With 6,400 hosts the hosts' cores were the limit, and a received MB cost them 12 ms in the network alone (`farm-wave.md`). A cold task received 42 MB for
the 24 that its kernel asks for, and sent nearly as many requests as without guesses. The excess was the initial credit of 12 MiB, 5 MB of rewards for hits, and
1 MB of credit for misses. During a publish a host also fetched the new version of each MiB that it had touched, without any credit.

On an idle host those bytes are nearly free, and they save serial round trips. So the price of a byte has to follow a measurement.

## The signal

| Option | Verdict |
|---|---|
| The host's idle CPU time | Reasoned: a render host has none, yet the thread that waits for a tile has left its core. |
| The mount's own wait for a core, from `schedstat`, above 250 µs per timeslice | Built, and a wrong guess. With 12 hosts on 2 cores it missed some hosts entirely: the kernel lets a thread that wakes preempt the tasks. It also needed 100 timeslices, and the site's advice spends 9 MiB in a task's first 35 ms. |
| `/proc/pressure/cpu` | Reasoned: many farm kernels have it off, and it needs two samples. |
| **More than 1.5 runnable threads per core** | Chosen. The first read already has a sample. It does not see a limit by a cgroup or an affinity mask. |
| The site's loop utilization | Reverted earlier (dcfc969e). |
| **A site's reply that shows many competitors, or reads that overflow to gateways** | Chosen. Both existed, but only delayed a guess, so the whole credit was still spent. |

## The rule

Under contention 9.5 MiB of the credit are withheld. A hit earns its bytes and 16 KiB, so guesses of 27 KiB continue from a hit rate of 63%. A miss earns 1%, not 5%.
Fetches for a staged release spend the credit too, and otherwise wait. A job's replay keeps its window, because earlier tasks are its evidence.

12 new hosts on 2 cores of a busy machine, with the farm's task, on loopback, and with 8 KiB for a hit. Counts per task, one run each; the mount's CPU time varied by 50% between equal runs.

| | MB | Packets with requests | All packets | Page faults | MB of anonymous memory |
|---|---|---|---|---|---|
| Before | 42 | 683 | 2,128 | 8,108 | 39 |
| Contended | 28 | 799 | 1,976 | 3,625 | 19 |
| `--no-prefetch`, before | 24 | 783 | 1,755 | 2,937 | 18 |
| `--no-prefetch`, with the disk cache's own batches (`host-cache.md`) | 24 | 764 | 1,758 | 2,083 | 13 |
| Four tasks per host: before | 28 | 469 | 1,408 | 3,432 | 60 |
| The same, contended | 23 | 581 | 1,454 | 1,452 | 27 |
| The same with `--no-prefetch` | 21 | 602 | 1,412 | 653 | 13 |

So the rule trades 14 MB of a first task for 120 serial misses, and over four tasks 5 MB for 110. The 24 MB are 18.5 MB of distinct bytes, rounded to pages, with the
kernel's read-ahead and the listings. Gap filling added under 1 MB.

8 KiB for a hit was too little: `testtex` then paid 250 more misses for 5 MB. `tools/benchmark.py cold-tasks` on a machine with 4 to 5 runnable threads per core, two runs each:

| | Wave: MB | Packets with requests | `testtex`: MB | Packets with requests |
|---|---|---|---|---|
| Before | 42, 40 | 676, 651 | 30, 29 | 363, 353 |
| 8 KiB | 29, 30 | 762, 786 | 24, 24 | 612, 602 |
| **16 KiB** | 29, 29 | 745, 741 | 27, 27 | 519, 474 |

Blender streams its textures, and received 190 MB before and with 8 KiB. A single contended task may thus take longer, for the other tasks' gain.

`GuessCreditTest` has the cases. Without the rule, its host wastes 13.2 MB instead of under 3, and its 16 hosts on one site 201 MB instead of about 50.

## What remains on a contended host

| Cost | Measurement |
|---|---|
| Wake-ups | A cold task sends 640 LOOKUPs and 780 READs, and about 1,000 more LOOKUPs through `current`. Pinned tasks on `--write-back` mounts cost 1,600 hosts 927 ms instead of 1,220. |
| Timers | With 30 hosts on one core and six gateways, a mount woke 2,800 times per task instead of 2,150. Neither `--no-gateway-reads` nor a delay of 1 s for the disk cache's batches changed that, so the cause is open. |
| The kernel's new pages for the files | 6% of a farm host's samples |
| The kernel's read-ahead | Under 1 MB per task: a limit of 16 KiB gave 22.8 MB instead of 23.5, for 90 more requests |

# Latency mechanisms on a busy host

## Problem

Four mechanisms had been measured only on idle machines with 2,304 pages per FUSE request. Render hosts run at 100% CPU with 256.
Each stays only if it gains a tenth there, on the wave or on a real program.

## Method

A 32-core AMD EPYC virtual machine that ran nothing else, with its data on tmpfs. The servers had 16 cores. One host had the other
16, with a busy loop pinned to each. Three rounds, in which the variants took turns. The wave ran 16 tasks for 4 s; the programs
are those of `tools/benchmark_programs.py` with 300 files. The commit "Experiment: switch off each of a mount's latency mechanisms"
has the switches and `tools/busy_host_experiment.sh`.

| Without | Wave, tasks/s | `ls -lR`, s | Imports, s | Build, s | Stream, s | 16 callers, 1,000/s: `current` | Live `stat` | Live read |
|---|---|---|---|---|---|---|---|---|
| Nothing | 68, 95, 87 | 0.95, 0.67, 0.70 | 1.05, 0.98, 0.81 | 1.74, 1.34, 1.30 | 0.16, 0.12, 0.08 | 112, 58, 151 | 19, 16, 32 | 38, 38, 53 |
| Replies from the caller's core | 68, 91, 90 | 0.40, 0.37, 0.36 | 1.22, 0.82, 0.76 | 1.71, 1.34, 1.30 | 0.15, 0.14, 0.13 | 115, 135, 132 | 23, 28, 28 | 44, 58, 54 |
| Loop turns on device threads | 70, 109, 94 | 0.90, 0.77, 0.65 | 1.29, 0.89, 1.08 | 1.76, 1.24, 1.36 | 0.16, 0.13, 0.13 | 94, 116, 171 | 20, 22, 18 | 31, 67, 60 |
| Polling | 68, 106, 91 | 0.87, 0.55, 0.54 | 1.68, 1.22, 1.39 | 1.74, 1.41, 1.43 | 0.15, 0.13, 0.12 | 123, 149, 121 | 16, 24, 22 | 35, 57, 54 |
| All device threads | 76, 98, 93 | 0.71, 0.86, 0.64 | 0.98, 0.94, 1.14 | 1.33, 1.24, 1.43 | 0.12, 0.12, 0.14 | 67, 68, 64 | 12, 12, 9 | 27, 28, 22 |
| All of these | 92, 96, 88 | 0.56, 0.57, 0.64 | 1.32, 1.72, 1.52 | 1.41, 1.57, 1.47 | 0.13, 0.16, 0.12 | 63, 68, 69 | 10, 12, 12 | 27, 26, 25 |

The same without the busy loops:

| Without | Wave, tasks/s | `ls -lR`, s | Imports, s | `current` | Live `stat` | Live read |
|---|---|---|---|---|---|---|
| Nothing | 120, 118, 117 | 0.10, 0.12, 0.11 | 0.31, 0.26, 0.28 | 381, 270, 288 | 44, 48, 44 | 76, 81, 81 |
| Polling | 109, 119, 116 | 0.35, 0.23, 0.31 | 0.70, 0.66, 0.65 | 294, 285, 309 | 41, 41, 43 | 56, 63, 57 |
| The caller's core and all threads | 108, 109, 114 | 0.19, 0.22, 0.18 | 0.51, 0.51, 0.42 | 94, 102, 102 | 14, 15, 15 | 39, 42, 40 |
| All of these | 112, 120, 119 | 0.46, 0.51, 0.49 | 1.11, 0.92, 0.99 | 90, 104, 94 | 14, 14, 14 | 34, 38, 36 |

| Busy host, one task | Wave, tasks/s | 75 MiB in writes of 1 MiB, s |
|---|---|---|
| With puts sent ahead | 14.1, 16.1, 14.3 | 0.31, 0.32, 0.28 |
| Without | 14.5, 14.9, 14.1 | 0.31, 0.31, 0.33 |

## Decisions

| Mechanism | Decision | Reason |
|---|---|---|
| Replies from the caller's core | Deleted by `d2019f0` | It made `ls -lR` 1.9 times slower on a busy host. The price is that one program on an idle host takes 1.7 times as long. |
| Loop turns on device threads | Deleted by `d2019f0` | No difference beyond the noise. Threads of a live mount now only write, which also removed the ordering of RELEASE among readers; that step was not measured. |
| Puts sent ahead | Deleted by `aafcc8c`; added by `3c057fb` | Nothing here, but loopback has no hop to save. Between machines it gained 9%, together with another change ([direct-path.md](direct-path.md)). |
| Polling | Kept, with the switch `--no-polling` of `ee56dde` | Imports took 1.4 times as long without it, in every round. The wrong guess was that a busy host never polls to any effect. |
| Device threads | Kept | No gain on the wave or for one program, but twice the calls for 16 callers, and three times on an idle host. |
| Claiming that a name is absent | Deleted by `7da9c14` | It gave wrong results, so it was counted and not timed: it saved a create or rename in a shared directory one validation ([inferences.md](inferences.md)). |

The remaining figures are from `tools/benchmark_busy_host.py` on the same type of machine. Its host was contended in some rounds.

## Reader threads of release mounts

`d2c6632` let the loop read every request and left two threads that only write replies. That removed 320 lines, among them the thread-safe
second path for `current`. The guess was that only a loop of `stat` would notice.

| Three rounds | Wave, tasks/s | One import of 400 modules through `current`, s | 16 at once, s | 16 callers on `current`, 1,000/s |
|---|---|---|---|---|
| Busy: readers | 52, 56, 87 | 0.93, 0.91, 0.45 | 0.98, 0.76, 0.83 | 99, 121, 154 |
| 2 writers | 39, 83, 86 | 1.58, 0.56, 0.47 | 1.56, 1.02, 0.79 | 28, 51, 97 |
| 4 writers | 8, 49, 61 | 1.85, 0.63, 0.52 | 1.43, 1.27, 1.08 | 89, 114, 92 |
| Idle: readers | 13, 61, 98 | 0.51, 0.34, 0.34 | 0.85, 0.53, 0.38 | 261, 222, 261 |
| 2 writers | 72, 93, 99 | 0.38, 0.40, 0.26 | 0.66, 0.70, 0.59 | 165, 165, 161 |
| 4 writers | 66, 89, 94 | 0.39, 0.26, 0.31 | 0.91, 0.66, 0.78 | 74, 182, 162 |

Parallel imports took 1.2 times as long by the medians, busy or idle, so `2da515c` restored the readers. The evidence is weak: the quietest busy
round, the third, shows no gain for a real program.

`--kernel-cache` also stays, as a released option. On a busy host `ls -lR` took 0.82, 0.50 and 0.91 s with it, and 1.15, 0.71 and 0.83 s without.

## A buffered write of 4 KiB

Microseconds per call of `dd` over 100 MiB with `--write-back`, including the final `fsync`. The variants took turns.

| Host | 2,304 pages | 256 pages | Ratio of medians | Mean read of `/proc` |
|---|---|---|---|---|
| Idle | 58, 55, 46, 60, 52, 51 | 56, 56, 63, 52, 60, 57 | 1.06 | |
| 16 busy cores | 81, 65, 60 | 134, 102, 119 | **1.8** | |
| 6 busy cores of a machine with a load average of 90; mount and caller shared a core | 29, 33, 46, 104, 27, 30, 26, 33 | 37, 35, 32, 33, 41, 35, 38, 34 | 1.12 | 1.2 µs |
| The same machine, with the mount on other cores | 161, 177, 152 | 154, 127, 138 | 0.86 | 2.4 µs |

The second row misses the target of 1.3, and is not explained. In its rounds `ls -lR`, which does not depend on the pages, was also 1.5 times slower
with 256. The last two rows show that the scheduler's choice of cores changes a write's time fivefold. They also tested two guesses, which both failed. No caller was
still running at the look, which would cost the hop to a worker. And only 5 of 275,000 looks waited in the kernel for more than 300 µs.

## Replies from the caller's core, restored for idle machines

A default mount cannot send fewer requests, and an artist's workstation is mostly idle. So the writer is back, but runs only while at most half of the cores are in use.
On an idle 32-core VM, one run each, `ls -l` of 2,000 frames took 0.80 s with it and 1.74 s without. Python with 100 search paths took 6.7 s, against 11.9 s for the build before
these changes. The busy host was not measured again.

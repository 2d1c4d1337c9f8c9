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
| Replies from the caller's core | Deleted; `375f99c` has it | It made `ls -lR` 1.9 times slower on a busy host. The price is that one program on an idle host takes 1.7 times as long. |
| Loop turns on device threads | Deleted; `375f99c` has it | No difference beyond the noise. Threads of a live mount now only write, which also removed the ordering of RELEASE among readers; that step was not measured. |
| Puts sent ahead | Deleted; added by `3c057fb` | Nothing here, but loopback has no hop to save. Between machines it gained 9%, together with another change ([direct-path.md](direct-path.md)). |
| Polling | Kept, with the switch `--no-polling` | Imports took 1.4 times as long without it, in every round. The wrong guess was that a busy host never polls to any effect. |
| Device threads | Kept | No gain on the wave or for one program, but twice the calls for 16 callers, and three times on an idle host. |
| Claiming that a name is absent | Deleted earlier, because it gave wrong results | [inferences.md](inferences.md) |

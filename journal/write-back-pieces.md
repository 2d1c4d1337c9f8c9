# The size of write-back pieces

## Problem

A piece costs six fragments, a commit and a flush of the host's floor, whatever its size. With pieces of 1 MiB a frame paid that four times, and its reader asked
for four objects. [One run](wave-accounting.md) with pieces of 4 MiB had taken the recommended wave from 95 to 86 ms of CPU time per task.

## Decision

A piece grows to 4 MiB, the largest object, only if all of these hold. Otherwise it ends at 1 MiB as before.

| Condition | Why |
|---|---|
| Its writes are sequential and have at least 64 KiB | They are kept without a copy. Smaller ones would be copied again as the piece grows, and an update of a header would copy all of it. |
| The link carries four such pieces per second | A host buffers one second of payload, so a larger piece would leave the link idle during its commit. |
| The host sends fragments to the stores itself | Through gateways, small pieces use several links at once. The first version lacked this condition, and `WriteLeaseTest` found a flush that missed gateways. |

After a pause a host may buffer only 1 MiB plus what it has just sent. So a host that writes one frame in many seconds sends pieces of 1, 2 and 1 MiB (reasoned), and gains less.

## Gain

`tools/benchmark.py --only render --recommended --duration 6` with 4 tasks, 500 small files and 20 textures, on 6 cores of a busy machine, alternating. No answer was wrong.

| | Pieces of 1 MiB | Up to 4 MiB |
|---|---|---|
| Tasks/s | 34, 38, 37 | 47, 45, 48 |
| The servers' CPU time per task, ms | 47, 47, 43 | 32, 34, 32 |
| Writing a frame, ms; of that its `fsync` | 49, 42, 45; 15, 13, 16 | 35, 36, 35; 16, 16, 16 |
| Reading it on another host, ms | 28, 27, 27 | 23, 22, 21 |

## Cost

One writer on the same busy machine, two alternating runs, medians in ms:

| | Pieces of 1 MiB | Up to 4 MiB |
|---|---|---|
| `fsync` after 3.75 MiB in writes of 256 KiB, 2 ms apart | 10, 10 | 15, 16 |
| 102 MiB in writes of 1 MiB, with `fsync` | 184, 161 | 196, 201 |
| A file of 16 KiB with `fsync`, whose path is unchanged | 10, 8 | 8, 8 |
| The mount's peak memory, MiB | 79, 103 | 102, 104 |

Up to 4 MiB instead of 1 are unsent when `fsync` begins, and a fast stream has 4 pieces in flight instead of 16.

Slow links lose nothing. In `tools/farm_wave.py local`, one run each, a frame took 347 ms before and 344 after at `--host-rate 20`, and 1,968 and 1,964 at `--host-rate 3`.

Nothing here was timed on an idle machine, with 32 tasks, or between machines. The rate of one fast stream should be checked there first.

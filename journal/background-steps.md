# Background work in small steps

In version 0.4, a revert, a reclamation or a purge in one volume raised the p99 of a `stat` in another volume of the shard from 2 ms to
100 to 280 ms. Steps were sized in records, 512 or 2,048, took 20 to 55 ms each, and followed each other without a pause.

## The size of a step

All replicas must do the same, so the size is a field of the entry. Its default keeps the meaning of older entries.

| Option | Result |
|---|---|
| Stop a step after 1 ms | Not deterministic. |
| The leader computes the changes off its loop, and the entry carries them | Reasoned: the changes depend on records that later entries may change first, and the log grows by the size of the revert. |
| Large steps while the shard is idle | Reasoned: the first request after a quiet period would wait for a whole step. |
| Several small steps in flight | Reasoned: those that commit together are applied in one turn, and a step's records are known only after the previous one. |
| One step in flight per shard, of 1 to 4 ms (`StepPacer`) | Chosen. |

A step of 1 ms frees about 35 files. Where a commit takes 13 ms, that would be 2,700 files per second, fewer than hosts can remove. So a
step grows by 1 ms for each 4 ms that the loop was idle during the last steps. A write takes at least one such commit anyway.

After a step, the pacer pauses until the loop has been idle for half of the time, but at most 10 ms. The loop's busy time includes the
other volumes' requests, so their load lowers the steps' share without a count of requests.

## The cost of a step

Profiles of 25,000 files, as shares of the shard's loop:

| Work | Share | Change |
|---|---|---|
| A revert looks up each inode in two snapshots, with a seek | 43% | `PreloadRecords` merges them for the step |
| The dry run that loads a reclamation's records | 30% of a removal and 57% of a purge, with about as much again on the leader | The leader runs it before the proposal, and no longer again before the apply |

A revert had no dry run, so its reads blocked the loop on a cold disk. It has one now.

## Imports and removals

`import` kept up to 4,096 mutations in flight, as long as their latency stayed under 4 s. They queued at the gateway and the leader,
in front of every other volume's. It now shrinks that window, down to 64, while the latency is more than 3 ms above the lowest
one that it has seen. This protects other volumes from Rowan's own bulk commands only. A fair queue per volume, in the gateway's
batches of commits, would also cover `rm -r` on a thousand hosts.

## Measurements

Single runs on 32 cores whose load average was 80 before and 140 after the change. The p99 of an idle `fstat` was 11 and 33 ms, so these
runs cannot show the goal of 10 ms. They used 50,000 and 25,000 files, and both builds read differences by merged scans.

| During | `fstat` in another volume, p50 / p99 in ms: before | After | The leader's loop, µs per file: before | After |
|---|---|---|---|---|
| Nothing | 1.0 / 11 | 2.1 / 33 | | |
| An import | 6.6 / 113 | 4.8 / 37 | 40 | 58 |
| A removal | 9.9 / 46 | 5.6 / 30 | 54 | 40 |
| Reclamation | 12 / 96 | 6.4 / 47 | 67 | 51 |
| A revert | 17 / 86 | 10 / 70 | 91 | 111 |
| A purge | 33 / 287 | 6.1 / 65 | 151 | 95 |

The guess that a revert would become cheaper was wrong. Its dry run reads each page again, and takes more of the loops than the apply. Keeping the
page for the apply would remove that. An import of as many files took longer with the smaller window, 270 against 160 µs per file, under the higher load.

The pacer takes the loop's CPU time for its busy time. On a machine without free cores, the time for which the loop was descheduled thus counts as idle,
and the steps grow to their limit.

# Why a create waited in a busy cluster

## Problem

With 96 hosts of 8 tasks each, the median create took 160 to 400 ms, against about 10 when idle. No role was short of CPU.

All runs are `tools/farm_wave.py --shape light` for 15 s with `--write-back` and a directory per host: 48 machines of 2 vCPUs with
two hosts each, on the farm slice's servers. Each figure is one run, and the VMs lost 5 to 25% of their CPU time to other guests.

## Finding it

Wrong guess: that sites fill the network queue of the gateways' machines. Sites on machines of their own did lower the median from 214
to 54 ms, but only because two sites with prefetching starved the tasks. With `--no-prefetch` it was 248 ms again.

Wrong guess: the gateways' admission. In that last run, the opens that need a validation had a p99 of 90 to 120 ms through the same
queue, while create, rename, unlink and append had one of 2.5 to 2.9 s. Even at a fifth of the load their maxima were near 0.8 s,
which is a lease's duration. So commits waited for leases to expire:

1. A busy gateway moves sessions to other workers. Each worker is its own lease grantor.
2. The moved client's acknowledgements reached the new worker, which did not know the holder. The client closed its old holder only
   when the *address* had changed.
3. A gateway acknowledges revocations to the leader in order, so all later ones waited behind that one.
4. A commit waits at the leader until the leases of all its mutations are revoked, and a gateway had four commits in flight.
5. The kernel runs one create or rename at a time in a directory, so a host's eight tasks queued behind each such wait.

## Changes

| | Median create, ms | Median append, ms | Tasks/s |
|---|---|---|---|
| Before, two runs | 248; 570 | 76; 101 | 155; 185 |
| Workers forward the watches, acknowledgements and closes of unknown holders, and a client always closes its old holder | 138 | 62 | 202 |
| Also, a commit gives up its slot after 20 ms | 143 | 71 | 218 |
| The same, with all hosts in one directory | 109 | 58 | 267 |

The second change's gain is within the noise here. It stays because a paused or dead holder still causes such waits: in the
simulator, an unrelated write waited 667 ms without it, and under 100 ms with it. The first change's test took 394 ms without it.

## What remains

The median is still over ten times the idle one. A validation now takes 35 to 50 ms, and TCP's own round trips were 10 to 130 ms, so
the queue has moved into the network, which carries 1.2 to 1.5 GB/s into the stores. A create needs up to three such round trips under
the directory's lock. Not built:

- Acknowledgements out of order, so that one slow client delays only its own keys. It needs a new message.
- Splitting a commit at the leader, so that only the mutation with a lease waits. Its batch still waits with it.

## Bursts that passed the gateways

1.2 to 2.8 MB of a task's 8.4 passed the gateways in spite of the direct path. A reservation lasts 1.5 s, and a write-back burst is over before
the next one arrives. A write that resumes a stream now waits up to 100 ms for the reservation and its links.

| `farm_wave.py local`, 4 hosts, `--shape light`, one run each | MB that gateways receive per task, before | After |
|---|---|---|
| A frame every 0.1 s | 0.12 | 0.12 |
| A frame every 1.8 s (`--log-lines 500`, which itself sends gateways data) | 2.28 | 1.12 |

That run did not yet wait for links, which the simulator showed to matter: a small cluster gives each reservation another group. On half a slice,
gateways receive 0.5 MB per task with one task per host, as before. With 8 tasks per host they still receive 1.8 to 2.9 MB. The cause of that was
not measured; an `fsync` then takes 300 to 700 ms, so the 100 ms, or a store's silence timeout of 300 ms, may pass.

## Why a create is slower than in 0.2

Version 0.2 answered the lookup of a new name without a validation, which was wrong ([inferences.md](inferences.md)). In a directory that
another mount changes, a create and a rename now each need a validation and then a commit, both under the kernel's lock of the directory.

| Median ms; 2 hosts of 32 tasks on one busy machine, frames of 256 KiB, two runs | Create in 0.2 | Create now | One validation (`log.open`), in 0.2 and now |
|---|---|---|---|
| A directory per task | 10.2; 12.3 | 22.0; 17.3 | 9.4; 10.8 and 12.6; 11.0 |
| A directory per host | 88 to 96 | 94 to 105 | 1.9 to 2.4 |

With a directory per task, a create costs 1.1 validations in 0.2, and 1.6 to 1.7 now, close to the reference cluster's 13 ms against 9. With a
directory per host it is the queue for that lock, which a network's round trips lengthen further.

At the highest rate on half a slice (40 hosts of 8 tasks), the lock is not the cause: the median was 62 ms with a directory per task, and 63 ms with
one per host (26 of the 40 machines). A validation took 25 to 37 ms and an `unlink`, mostly a commit, 39 to 60 ms, so a create is roughly their sum. The
gateways' VMs carried 170 to 230 MB/s each and lost a fifth of their CPU time to other guests.

## A lease on a directory's names

The benchmark's other mount only unlinks, as any consumer of a spool directory does. So a directory has a third lease key, which only a new name
ends. The reply to a create or rename brings the listing under that key, and the lookup of the next new name needs no validation.

| Option | Verdict |
|---|---|
| The listing in each reply, up to 128 entries | Built. It keeps no state at the leader, and a consumer keeps its directory small. A host asks for it only after another host's change. |
| A version of the last addition in the directory's inode | Reasoned. It would serve any size, but changes the map's format. |
| Fetching the listing after each commit | Reasoned. It is too late for creates that queue for the directory's lock. |
| Committing the create in the LOOKUP | Reasoned. The kernel may still refuse the call (I19). |

A create and a rename then make no validation, where they made two (`test_mount_request_counts.py`). On the reference cluster, with one task per host and alternating runs,
the median create took 11.0, 8.9 and 22.0 ms, against 8.3, 13.4 and 13.6 in 0.2. The VMs lost up to 38% of their CPU time, so compare it with the same runs' append to the log,
which is a validation and a commit: a create took 0.46 to 0.48 times as long, and 0.39 to 0.47 times in 0.2.

The roofline of a create is now one commit. That took 39 to 60 ms at the highest rate above, which is more than three idle creates.

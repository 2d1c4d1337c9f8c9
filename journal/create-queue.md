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
- 1.2 to 2.8 MB of a task's 8.4 pass the gateways in spite of the direct path. By the code, a burst of writes goes there while its
  upload reservation is being renewed; that was not measured.

# Three regressions against 0.2: an idle catalog, the first open and a short cold read

An idle 32-core machine showed all three. The causes were then examined on a machine with a load of 35 to 100, one run each. Nothing was changed.

| Benchmark | 0.2 | This version | Cause |
|---|---|---|---|
| `idle` with 178 nodes: one meta server; all nodes | 2.4%; 45% | 24%; 177% | The catalog's leader polls between heartbeats |
| `roots volumes 200`: attach each and write a file | 1.6 s | 11.8 s | The first open waits for a batch of lease renewals |
| `--only file --file-scale 0.25`: 1 MiB cold reads/s, fragmented | 300 | 99 | In part, the lookup saves the floor |

## idle-catalog-polling (open)

The busy machine showed only 3.8% per meta server and 57% in all, so it is neither a start-up transient nor a periodic task. What needs an
idle machine is [the long poll](polling.md#single-commits): a loop polls for up to 4 ms while four of five waits are shorter than that.
The heartbeats of 178 nodes look like such a chain. `strace -T` recorded the waits of all meta loops for 8 s, and the credit rule was replayed on them:

| Loop | Waits per second | Shorter than 4 ms | Share of the waiting time that would be polled |
|---|---|---|---|
| The catalog's leader | 588 | 94% | About 90% |
| Each of the other 26 | 44 to 113 | 15 to 60% | 2% at most |

The benchmark prints the mean of six meta servers. One polling loop is 100 of the 132 additional points; the rest was not found.
The polling was inferred, not observed. It needs 16 cores, of which at most 35% are in use.

The catalog is not on the I/O path, so its loop should not poll. That needs an option of `StartLoop`, whose loops all inherit polling.
Testing the thread's name would put a role into the runtime, and a stricter credit rule would also affect single commits.

## slow-first-open (open)

Since open files are [watched](watches.md), `InodeWatcher::PrepareOpen` waits for a grant. A client gets none before its first renewal on that volume,
and retries after 1, 2, 4, ... ms. The gateway answers that renewal only after one of its own at the leader, and `LeaseRelay` starts those at least 60 ms apart.
All volumes of a shard share the relay. So once some clients renew through it, a new one waits for up to 60 ms, which the retries round up.
It happens once per volume after an attachment or a restart of the mount.

| `roots volumes 100` | Attach each and write a file | Read a file of each after a takeover |
|---|---|---|
| 0.2 | 1.6 s | 0.4 s |
| 0.4 | 5.7 s | 4.4 s |
| This version, two runs | 6.4 s, 6.8 s | 5.2 s, 5.7 s |
| The same with a `min_interval` of zero, at a higher load than 0.2 | 4.1 s | 1.5 s |

An attachment with its write also makes five `fdatasync` and two `fsync` calls in the state directory, and sends about 20 messages.

A first renewal could skip the interval. But the interval bounds the leader's renewals, and thousands of hosts send their first ones together when a
gateway fails, so that needs a budget and a measurement on a farm. `PrepareOpen` should also wake up at the first renewal instead of sleeping.

## The fragmented read

At that scale the file has 4 MiB, so the figure is one open and four reads: 40 ms instead of 13 ms. The cost of reading has not grown. With every block
overwritten, five such files took 7 to 15 ms of the stores' CPU and 8 to 17 ms of the mount's, and 9 to 19 ms and 9 to 15 ms with 0.2.

That of the open has: in the benchmark's sequence it took 3 to 21 ms, and 1 to 7 ms with 0.2. The lookup is the first answer that shows another host's change, so it waits
until [the floor](floors.md) is durable. `StateFile` closes its copies after 5 s, so the trace had a new thread, an `fsync` of the directory (3.4 ms)
and an `fdatasync` (2.9 ms), on the stores' disk. The trace of 0.2 had no flush. This is the cost of a guarantee, and not a bug.
Whether it explains all 27 ms of the idle machine was not measured.

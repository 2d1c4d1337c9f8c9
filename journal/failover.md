# Failover, and what real processes showed

The fault tests in `tests/fault/` and `tools/measure_stalls.py` run what the simulator cannot: RocksDB, the kernel's
FUSE and TCP, and real time. They found no wrong answer and no lost write. They found one stall above the target, and
two failures on full disks. Current figures are in `docs/guarantees.md`.

## Where a stall comes from

| Failure | Who notices | Time |
|---|---|---|
| Store killed or paused | Nobody has to: a put needs 2 of 3, and a read asks a second store after 30 ms of silence | Not distinguishable from no fault (44-130 ms, which is disk flushes) |
| Gateway killed | The client, by the connection reset | Likewise |
| Gateway paused | The client, after 700 ms without a reply to a ping | 0.73 s |
| Meta leader killed or paused | The followers, after 0.5-0.75 s; writes then wait for the old leader's leases | Below |

## A new leader's wait for old leases

At first a new leader waited one whole lease term (0.8 s) after its election. On idle 8-core virtual machines, with
10,000 operations per second, reads then stalled for 0.54-0.82 s, and writes for 1.31-1.77 s in 67 pauses of the
leader. One more run reached 2.18 s, above the target of 2 s. The long ones began with a late election. The stall then
passes the 1.5 s timeout of a gateway's commit batch, and every waiting client sends its payload again through another
gateway. (That explanation is reasoned from the election times in the logs; the 2.18 s run did not recur.)

| Option | Result |
|---|---|
| A shorter election timeout | Reasoned: more false elections on a loaded machine, each of which costs a full stall. |
| A shorter lease term | Reasoned: renewals from 6,400 hosts grow in proportion. |
| Start the wait at the candidate's own last contact with the old leader | Wrong. The old leader may have renewed leases with the third member's acknowledgement while the candidate was cut off. |
| Each vote reports how long the voter has heard no leader, and the wait starts at the latest contact of any voter | Chosen. A renewal needs a quorum round that began after the client's request, and that quorum shares a member with the voters. |

Measured with both builds side by side on a heavily loaded machine, 8 pauses each: writes stalled for 1.39-1.48 s
before, and 0.86-0.92 s after. Reads were unchanged. The time is counted in Raft ticks, less one, so a voter that was
paused or restarted reports too little, which is safe. A planned transfer of leadership gains nothing, since its voters
have just heard the leader: a meta server that takes its shards back 5 s after its return still delays writes by 0.8 s.
`specs/read_leases.pml` models the shorter wait, and fails if it counts only the candidate's silence. A review also went
through what the model omits, and found no fault: restarted and paused voters undercount, a deposed leader that votes
counts from its resignation, and after membership changes some voter has heard a later leader.

On a busy 32-core machine, three kills of the leader then stalled FUSE and NBD calls for 1,045, 1,226 and 931 ms.

## A starved leader, and planned transfers

A leader that runs for 20 ms in every 420 is never silent for an election timeout, so it kept leading with a twentieth of
its time. It now measures how late its ticks are, and hands over after the second long gap. That alone missed the target of
1.5 s, because the successor then waited 0.8 s for the leases.

| Option | Result |
|---|---|
| Hand over after the first gap | Reasoned: every pause of a virtual machine would cause a transfer. |
| The request for the transfer says that no lease is left | Reasoned: if the transfer fails and the leader grants again, a late request makes reads stale. |
| The old leader's vote says so | Reasoned: a stalled disk sends no vote, and the third member's may come first. |
| It revokes first, and says so in a message of its own after its term has ended | Chosen. If the message is lost or a holder is silent, the successor waits as before. |

Longest stall at 2,000 operations per second, with `tools/measure_failover.py --roles meta --gateways 2 --rate 2000` on a
volume of 128 MiB, both unoptimized builds side by side on a heavily loaded machine:

| Leader | Handover alone | With the revocation |
|---|---|---|
| Starved | 1,713, 1,613 and 1,678 ms | 1,260, 445 and 884 ms |
| Paused; killed | 877 ms; 903 ms | 861 ms; 850 ms |

The second build also had a loop per group. The stalls of a starved leader are multiples of its period of 420 ms.

## Overwriting a nearly full cluster

With stores of 64 MiB that were 80% full, random overwrites got ENOSPC within 7 s. The simulated test passed, because
its writer is slow in virtual time. Real writers outrun the 5 s grace period of dead objects, and the compactor, which
runs every 10 s, had no space for its copies.

| Step | 1 MiB writes | 64 KiB writes |
|---|---|---|
| Before | ENOSPC | ENOSPC |
| A gateway that finds the stores full asks the shard to free space, and fails the write only if it cannot. The shard deletes without the grace period, and then compacts into the repair reserve. | Steady | ENOSPC in 2 of 4 runs |
| Relocations get a reserve that repairs cannot use (93%, 95%, 98%) | Steady | Steady in 4 of 4 runs of 25 s (3.7 MiB/s from one thread), and with 16 KiB writes in 2 of 2 |

The wrong guess was that the repair reserve would be free. A put succeeds with two copies when the third store is full,
and anti-entropy then brings the third copy into that store's reserve.

The urgent pass differs from the background one in two ways, both reasoned. It takes objects below the volume's mean
utilization instead of below 0.8, since at 80% full all of them can be just above 0.8. And it chooses victims worth 2%
of the volume and moves only their extents. A pass goes in file order, so without that bound it can fill the reserve
with parts of many objects and empty none. The cost is one scan of the map per 2%, which is slow on a large volume; an
index from objects to extents would remove it, at a cost to every write.

Not chosen: telling the shards how full the stores are, so that they hurry by themselves. Heartbeats are a second late,
and a small cluster fills faster than that.

## A file system that another program fills

A store that was restarted with 0 bytes free exited, because RocksDB writes a manifest when it opens. With three such
stores, data was unreadable. Stores now keep 512 KiB in a reserve file, as meta servers already did with 16 MiB.

A meta server at first created its reserve 2 s after it started. If the disk filled before that, its log could not grow,
and writes waited instead of failing with ENOSPC. It now creates the reserve at once.

## Writing the tests

- Gateways cache what they write, so a read-back proves nothing about the stores until the gateways have restarted.
- Clients run with `--io-timeout 0`. An error is then always a defect, however slow the machine is.
- A test must not start a process while it has a file open on a mount that cannot answer. The child closes its copy of
  the descriptor, that waits for FLUSH, and the parent waits for the child's `exec`.
- `ip netns exec` also makes a mount namespace, which hides a FUSE mount from the test. `nsenter --net` does not.
- A partition moves a port to another bridge, so that packets vanish without an error.

## Version 0.1.0 at 70% of peak load

The target is no error, a longest stall of 2 s, and a p99 that is back to normal within 5 s. **Only the first part is
met.** In 18 faults no operation failed and no answer was wrong, but 3 exceeded the stall and 8 the recovery time.

```sh
rowan cluster up DIRECTORY --gateways=8 --stores=5 --sites=0 --set cache_size=128M
load="rowan --config DIRECTORY/admin.toml --json bench load --threads=6 --sessions=48"
$load --depth=4096 --duration=8                           # the peak; RATE is 70% of its reads and writes per second
$load --rate=RATE --warmup=1 --duration=15 --start-at=T   # once per fault: SIGKILL or SIGSTOP at T + 5 s
```

Commit `84586b5` ran on an otherwise idle VM with 32 AMD EPYC vCPUs and one disk; the host took 1.2 to 3.7 steal cores.
The cluster and the 4 KiB mix are those of [Peak load](../docs/performance.md#peak-load), without mounts or NBD. Each of three runs
used a new cluster for the six faults in random order, and then for the load without a fault. The peaks were
369k / 412k / 394k operations per second, so the rates were 258k / 288k / 276k. The node stayed down for the remaining 11 s
of the load, and the cluster was healthy again before the next load. Its return was not observed.

Latency counts from an operation's scheduled arrival, so it includes the backlog. A stall is the longest latency. A p99
is that of the worst second, for reads or writes. Normal means at most twice the p99 of the 4 s before the fault. Cells
give the three runs in order, and **bold marks a miss**.

| Fault | Longest stall, ms | p99 before the fault, ms | p99 from 5 to 11 s after it, ms |
|---|---|---|---|
| None | 95 / 468 / 191 | 38 / 75 / 43 | 62 / **386** / 84 |
| Store killed | 179 / 123 / 173 | 103 / 80 / 44 | 111 / 99 / 67 |
| Store paused | 373 / 416 / 241 | 36 / 84 / 73 | **126** / 107 / 80 |
| Gateway killed | 1,490 / 463 / 598 | 49 / 37 / 57 | **1,376** / **436** / **587** |
| Gateway paused | **5,523** / 1,108 / 888 | 1,174 / 120 / 53 | **4,814** / 218 / 51 |
| Meta leader killed | **2,442** / 911 / 921 | 78 / 35 / 43 | **2,215** / 57 / 63 |
| Meta leader paused | 1,126 / 916 / **3,164** | 1,040 / 38 / 143 | 69 / **772** / **2,953** |

- **The three stalls above 2 s are backlogs, and lower bounds.** In the last 7 s the cluster completed 72 to 94% of the
  offered rate, and latency was still rising when the load ended. The generator reached its limit of operations in flight,
  and never sent 185,000 to 587,000 arrivals. Why the throughput stayed low is not known.
- **After the loss of a meta leader**, reads wait for the election, and writes until 0.8 s after the old leader was last
  heard. The first second completed 28 to 32% of the rate in all six cases.
- **A paused store** stayed within 2 s, but in two runs not within the 250 ms that is its target in the table below.
- **A killed gateway** left the p99 at 90 ms or less for two seconds. It then rose in every run.
- **The p99 at this rate is unsteady without a fault too.** One fault-free load missed the recovery criterion, and two loads
  of the first run had a p99 above 1 s before their fault. One miss therefore does not show that the fault caused it.

## Backlogs that did not shrink

A killed leader stalled calls for 1.4 to 1.5 s, against 0.9 s on 0.1. The guess was a slower election or a longer wait for
leases. It was wrong: service resumed after 0.91 s, and the simulator gave 0.58 to 0.88 s. The longest latency came seconds
later, from a backlog that kept growing (1.1, 1.2, 1.3, 1.8 and 2.3 s in successive seconds).

| Cause | Evidence | Remedy |
|---|---|---|
| Outside FUSE, each mutation searched all those in progress for one that a predecessor had left | 21% of the load generator's CPU time under a backlog, with its threads at 100% | No search without inherited entries |
| The gateways' admission limits drifted apart | 163 to 1,046 requests; those with a low limit had 20,000 waiting and idle CPU time | A floor (`admission.md`) |

## Starved nodes at 70% of peak

| Node | What happened | Remedy |
|---|---|---|
| Leader | It decided to hand over after 0.83 s, but then waited for a flush and for its revocations. Each wait cost another pause: 1.3 to 2.5 s in all. | It revokes after the first long pause, and hands over without a wait after the second. |
| Leader | It was descheduled before it learned of the new term, so its successor waited 0.8 s for leases. | It steps down when it sends the request. |
| Leader | Gateways waited for their calls to it, because it was never silent for long enough. | After 200 ms of silence they ask the other members whether one leads. |
| Gateway | Sessions left, but their requests stayed: up to 5.9 s. | The client abandons them, and a comparison ends when its majority is certain. |
| Store | It answered one probe, and was used again: a p99 of 170 to 620 ms in every second. | It must answer a second probe in time. |

No timeout became shorter. A single pause of 300 ms still moves neither a leader nor a client (`StallTest`). One of more than
330 ms now costs a shard its leases.

Probes 60 ms apart instead of 100 ms made the comparison quicker and wrong: three of five fitted into one burst, and a client
returned to the starved gateway.

Of 30 faults on a machine whose load average moved between 45 and 190, 3 exceeded 1.5 s: a leader starved twice (9.7 and 2.0 s)
and killed once (3.6 s). In the first, the p99 was 956 ms before the fault, and the next peak was below the offered rate. The
others were not examined. Three logged handovers of a starved leader took 0.85 to 0.90 s. At 70%, a stall of 0.9 s leaves a backlog
that needs 2.1 s, so the roofline for the recovery is 3 s.

Four runs with 3,000 connections, now with a check for ended nodes, did not reproduce the suspected crash of a gateway.

## On an idle machine

The guess was that the busy machine had caused the 3 misses. At `18c10b4` an idle one gave 25 stalls of 30 above the target of 1.5 s, and
24 misses of the p99's (`docs/guarantees.md`). Its peak was two to four times as high, and so was the offered rate.

The tool measures the peak once, in a new cluster's first 6 s, and that rate does not last. In every run the p99 *before* the fault
rose from under 80 ms to between 0.6 and 1.9 s, and a killed store, for which nothing waits, showed 7 to 10 s. The order of the faults was
fixed, so these runs cannot separate a fault's own cost from the cluster's age. A starved leader is suspect by itself: it took 6 to 7 s,
and the next fault only 2 s. Not tried: a new cluster per fault, or `--rate 155000`, which is 70% of the rate after a minute.

## At 70% of the sustained rate

The tool now ages the cluster first. On an idle machine, all 21 faults of gateways, stores and followers then stalled for at most 1.1 s, so their
earlier misses were overload. 6 of 9 faults of the leader still exceeded 1.5 s, by up to 4.4 s.

During an election no request completes and no queue is announced, so a gateway's limit grew by half every 50 ms, to 15,000 requests.
The whole backlog then reached the new leader at once. The limit now grows quickly only to about 2,000 during a stall. Four idle 8-core
machines each ran both builds, two in either order, with `--gateways 2 --aging 21 --roles meta`:

| Longest stall, ms | Killed | Paused | Starved | Under 1.5 s |
|---|---|---|---|---|
| Without the bound | 5,189 / 2,470 / 1,291 / 1,275 | 1,163 / 1,867 / 1,233 / 1,393 | 1,560 / 2,658 / 2,242 / 1,646 | 5 of 12 |
| With it | 1,128 / 1,915 / 917 / 1,802 | 1,291 / 897 / 936 / 1,125 | 1,800 / 1,762 / 906 / 942 | 8 of 12 |

The second build also had a few unrelated later commits. The roofline is the election, 0.9 s. In the four remaining misses the p99 after 5 s was
nearly the longest stall, so the cluster barely kept up under its new leader. That leader's cold caches are a guess; it was not profiled.

## With admission by utilization

The new leader drained slowly because the limits kept growing after the election, to 70,000 requests and more (`admission.md`). With that fixed, and no
quick growth while nothing completes, 8 of 9 faults of the leader stalled for under 1.5 s on an idle 32-core machine, against 3 of 9. A kill or
pause takes 0.89 to 1.07 s, near the roofline of 0.9 s. The miss, a starved leader's 1.7 s, was not examined; logged handovers took 0.83 to 0.91 s.

Over all roles the count fell from 24 to 22 of 30, at 200k to 224k operations/s. Six of the eight misses are the last six faults of the longest run,
and before five of them the p99 was already 0.6 to 0.8 s. So this cluster, whose stores may use the whole disk, loses capacity with time. After 30 s the leader loads 2,000 to 8,000
records per second from its store, and is 90% busy at 70% of the earlier peak. That may be the cause, but those late minutes were not profiled.

On a machine that lost up to 34% of its CPU time to its host, 8 of 12 faults stayed under 1.5 s at 237k operations/s, and 14 of 21 at 154k. While the
loss was at most 13%, 11 faults in a row at 154k stalled for at most 975 ms, and had a p99 of at most 107 ms after 5 s.

# Who gets a store's disk

With 12 stores at 8+2 on disks limited to 150 reads per second, and 600 cold reads per second, the repair of one store raised the median read from 1 ms to
5 to 12 s. Each read then caused 24 to 53 reads at the stores. There were two loops:

- Only the target's write time limited a repair, which makes 8 reads at the sources for each write.
- A read that was 600 ms late hedged outside the budget, at all 9 other holders. So did all others, once those reads had arrived.

## Background reads

Disks come in two kinds. A hard disk serves requests in turn, so a host's read waits for the background reads ahead of it. A cloud volume, or the cgroup of this
measurement, has a quota: it is fast until that is spent, and then delays everything.

| Option | Verdict |
|---|---|
| I/O priorities of the kernel | Reasoned: they need BFQ or mq-deadline, and a quota ignores them. |
| Start a background read only while no host's read is in progress | Reasoned: a busy flash disk is never idle, and under a quota the disk always looks idle. |
| A fixed rate | Reasoned: disks differ by a factor of 1,000. |
| One background read at a time while hosts read | Kept. It bounds the delay on a hard disk, and its share falls by itself as the queue grows. |
| A rate that falls by 30% at each slow read of a host, and rises by 0.1% at each fast one | Kept, for quotas. It settles where about 1 read in 200 is slow, at any scale. |

A read is slow above 10 ms and 8 times the median background read. With a lower bound than 10 ms, the flushes of a flash disk would hold its repair at the minimum, which
is 4 reads per second or a tenth of the hosts' rate. So on a disk whose p99 is far below 3 ms, a repair may more than triple it: 0.5 to 1.7 ms in the model of `ReadSchedulerTest`.
The rate limit does not apply to a group that has lost two members, nor while no host reads.

Repair has a method of its own, because the wait of a `ReadBlocks` counts as the disk's queue, and gateways would admit fewer requests. A target halves its concurrency when a fetch takes a second.

At most 96 reads of hosts are at the disk, and one that has waited a second for its turn is refused. Cancelling a read instead does not help: the attempt to read it from the page cache has already queued it in the kernel.

## Hedges

The budget of 2% now counts fragment reads, and a degraded read asks 8 holders instead of 9 or more.

One exemption remains. A stalled disk keeps answering pings, and without a hedge its reads would wait 1 to 2 s for the store's watchdog. So a read that is 600 ms late hedges freely
while at most two stores have had reads of 300 ms. The first version used 600 ms for both. When all disks stalled together, the store whose reads were visited first then looked like the only faulty one, and the load doubled.

## Result

The load average was 80 to 220, so the p99 of 6 to 9 ms that an idle machine has without a repair could not be compared. The changes were not measured one by one on real disks.

| Build | p99 with all stores, ms | With one down | During the repair: p50 / p99 | Store reads per read | Fragments repaired per second |
|---|---|---|---|---|---|
| Before | 445 | 86 | 956 / 10,201 | 17.4 | 40 |
| After | 37 | 277 | 6.4 / 63 | 2.1 | 29 |
| After, second run | 44 | 67 | 5.1 / 61 | 1.9 | 17 |

The repair is slower in these first 8 s, in which its rate still rises from the minimum. The disks leave it about 80 fragments per second; its final rate was not measured.

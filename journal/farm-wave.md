# The wave at full size: where its time goes

## Question

One machine holds about 1,000 mounts, and the largest wave so far had 1,600 hosts. With 6,400 cold hosts on one shot volume,
120 gateways, 120 stores and 40 sites: which phase of a task takes longer than the hardware needs, are the machines busy or waiting
meanwhile, and why are the last hosts last? 50 hosts on one machine cannot show that. There the cores and the one disk are the limit,
and no server has more than 100 connections.

The smallest cluster with those counts has 231 machines and 896 cores. A host needs 145 MB after two tasks, so 50 share 16 GiB.

| Machines | Cores each | Each runs |
|---|---|---|
| 3 | 8 | A meta server |
| 60 | 4 | 2 stores and 2 gateways |
| 40 | 3 | A site |
| 128 | 4 | 50 hosts, each with a release mount and a mount of the shot volume |

That is the farm's number of hosts and servers on about 60% of the cores that a run with one server per machine needs. The machines are VMs whose
network is a tunnel in user space, and whose speed differs by up to a factor of two. Every figure is from one run.

```sh
tools/farm_wave.py mount farm ADDRESS --state-directory state --hosts-per-machine 50 --no-compositor-mounts \
  --release-options='--disk-cache-size 300M' --mount-options='--cache-size 32M'
tools/farm_wave.py run farm ADDRESS --state-directory state --start-at UNIX_SECONDS --duration 30 --overrun 25
```

A host starts one task after another for 30 s, on default mounts and without `release exec`. A publish begins after 3 s.

## Commit 820dd316

9,356 tasks were verified, with no wrong answer and no error. One machine, of whose CPU time 70% was stolen, had not reported after
100 s; its 50 hosts are missing below, and nothing shows whether they were slow or stuck.

### The time and the limit

**90% of the machines had finished their first tasks after 52.9 s, and the last after 90.3 s. The limit is about 8 s.** The wave made 104 tasks/s
until its last task ended, and about 300 from 30 to 45 s. The publish took 15.2 s.

| Limit for the 9,356 tasks | How it is counted | Seconds |
|---|---|---|
| **The hosts' cores** | 74 tasks per 4 cores. A task needs 85 ms, which is the program on tmpfs plus TLS, checksums, copies and exchanges at their measured costs. It must move 28.7 MB, at the 12.5 ms per MB that the tunnel took here. | **8.2** |
| The same without the tunnel's CPU time | | 1.6 |
| The hosts' links | 23.4 MB in per task, at 500 MB/s per machine | 3.5 |
| The links of sites and gateways | The same bytes, from 100 machines | 4.4 |
| Round trips in series | Two tasks of 750 misses and 92 live exchanges, at 2.5 ms | 4.2 |
| The stores' disks | 5.3 MB per task, at 500 MB/s on 60 machines | 1.7 |

### Phases of the first task

Seconds since the start of the wave; for the mounts, since their own start. A machine has finished when its last host has.

| End of | Half of the hosts | 90% | Half of the machines | 90% | Last | Tail | Main call | Its p50, ms | p99 |
|---|---|---|---|---|---|---|---|---|---|
| Both mounts | 2.8 | 3.7 | 3.4 | 4.4 | 6.7 | 2.3 | | | |
| Small files | 5.1 | 8.9 | 7.1 | 10.8 | 42.4 | 31.6 | `stat` | 0.7 | 51 |
| Texture headers: the cold start | 6.4 | 10.7 | 9.0 | 12.5 | 47.7 | 35.2 | `read` | 4.7 | 103 |
| Tiles | 22.0 | 35.4 | 35.3 | 45.2 | 85.8 | 40.6 | `read` | 16 | 151 |
| Geometry | 22.6 | 35.4 | 35.8 | 45.7 | 87.0 | 41.2 | `read` | 0.04 | 352 |
| Live cache file | 23.6 | 36.5 | 36.5 | 46.6 | 87.6 | 41.1 | `open` | 252 | 2,550 |
| Frame | 31.1 | 45.1 | 44.5 | 52.0 | 89.6 | 37.5 | `write` of 256 KiB | 226 | 1,040 |
| Log | 31.1 | 45.1 | 44.9 | 52.2 | 89.7 | 37.5 | `write` | 111 | 554 |
| Compositor | 35.4 | 48.3 | 47.7 | 52.9 | 90.3 | 37.5 | `read` | 12 | 1,141 |

### What the machines did until 52.9 s

Percent of the cores' time, from `/proc`. *Sending* is all CPU time outside Rowan and the tasks, nearly all of it the tunnel's. A thread that waits
for a FUSE page counts as waiting for I/O, so the hosts' share of that is mostly a wait for a site.

| Machines | Computing | Sending | Waiting for I/O | Idle | Stolen | Disk busy, % of the time | Busiest server thread | MB/s in; out |
|---|---|---|---|---|---|---|---|---|
| Hosts | 45: release mounts 28, live mounts 11, tasks 6 | 20 | 12 | 9 | 14 | 13 | | 57; 7 |
| The last 12 of those | 44 | 4 | 6 | 2 | **44** | 24 | | 36; 3 |
| Sites | 23 | 28 | 0 | 33 | 15 | 8 | **68** | 3; 140 |
| Stores and gateways | 27: stores 15, gateways 12 | 27 | 1 | 26 | 19 | 22 | 31 | 43; 59 |
| Meta servers | 10 | 16 | 0 | 70 | 5 | 9 | 69 at the leader | 2; 2 |

The processes' times seem to include some of the stolen time, which lowers *sending*, most of all for the last hosts.

So the hosts were busy: some thread waited for a core during 65% of the time. When they were not, from 5 to 15 s, they waited for the one
loop of their site, which had 78% of a core beside its tunnel. A host took 1.9 s of CPU and 3,470 packets per task, and received 41 MB for 23.

**The last machines were slower ones.** A machine's end correlates with its stolen time (r = 0.79). The last three lost 50, 62 and 68%, and the 76
that lost under 10% ended by 52.9 s. All had the same work, and nothing failed. Only a farm's scheduler could move their tasks.

### What the profiles and logs show

| Cost | Measurement |
|---|---|
| A release mount searches all of `/proc` for open files of the old release (`FindOpenReleases`) | 32% of a machine's cores in the run below. In this one, the release mounts went from 1.0 to 2.3 cores per machine after the activation, and no core was idle. 50 hosts per kernel multiply it by 50. |
| Guesses at a saturated site | Sites sent 1.68 bytes per distinct byte |
| A site with 3 cores has one loop | Page faults are 11% of it, and the sampling of its send queues 7% |
| Hosts take their own delay for a store's silence, and fall back to gateways | Over 55,000 times "no data within 0.3 s", and 2,100 timeouts of connections, with 120 healthy stores. The round trip's median was 5 ms, and its maximum 130. |
| Hosts leave servers that are no slower than the others | 1,969 gateways and 205 sites |

Wrong guess: that the storms of mounting and of probes would come first. With bounded probes, all 12,800 mounts started within 7 s.

### Small tasks in one directory, and the loss of the leader

To load the servers instead of the hosts, the same cluster ran `--small-files 1 --textures 1 --frame-size 16K --directory-per wave` for 36 s.
After 12 s the shard's leader and one machine with two stores and two gateways were killed. Five machines, which lost 26 to 45% of their
CPU time, had not reported after 55 s.

| | |
|---|---|
| Verified tasks; wrong answers; errors | 46,061; 0; 0 |
| Tasks/s in each 5 s | 547, 1,608, 1,046, 1,654, 965, 690, 580, 1,377 |
| p50 and p99 of a write, ms | 294, 906 |
| Of a create; a rename; an open | 1,107, 5,234; 872, 3,758; 394, 3,691 |
| The new leader | About 1 s after the kill |
| The leader's loop; the round trip at a gateway | 55 to 70% of a core; 12 ms |

Here the machines waited: each exchange with the leader took 200 to 300 ms, and no resource was full. The run does not show for what. The
suspect is that a batch of commits is answered only when its slowest lease holder has. The leader's largest symbol, 12% of its loop, was the index of `RecordCache`.

## Commit 5dc5ab8e

The question for the same cluster: do the changes that followed remove those costs at this size, and are the shared watches, the deferred
mutations and the query loops right with 120 gateways?

The commands were the same, on another set of machines, which lost about half as much CPU time. So some of the gain is theirs, and these runs
do not divide the rest by change. All 6,400 hosts reported. 13,484 tasks were verified, with no wrong answer and no error.

| | 820dd316 | 5dc5ab8e |
|---|---|---|
| 90% of the machines have finished their first tasks, s | 52.9 | 32.4 |
| 90% of all tasks are verified; the last, s | 49; 90.3 | 44; 61.7 |
| The limit for that many tasks, counted as above, s | 8.2 | 10.8, at 11.5 ms per MB |
| **Time until 90% of the tasks, over the limit** | **6.0** | **4.1** |
| Tasks/s until the last has ended | 104 | 218 |
| Cold start: p50, p99, s | 6.4, 30.1 | 4.7, 7.7 |
| Publish, s | 15.2 | 10.8 |
| Per task: the hosts' CPU time, ms; packets; MB received | 1,900; 3,470; 41 | 1,440; 2,590; 38 |
| Sites' bytes per distinct byte | 1.68 | 1.59 |
| MB that stores and gateways receive per task | 14.8 | 9.6 |
| False "no data" of a store; timeouts of connections | Over 55,000; 2,100 | 8,962; 2,396 |
| Hosts that left a server | 2,174 | 583 |

| End of | Half of the hosts | 90% | Half of the machines | 90% | Last | Tail | Main call | Its p50, ms | p99 |
|---|---|---|---|---|---|---|---|---|---|
| Both mounts | 2.4 | 3.3 | 3.1 | 3.9 | 5.4 | 1.5 | | | |
| Small files | 3.7 | 4.9 | 4.5 | 5.7 | 9.9 | 4.2 | `stat` | 0.5 | 39 |
| Texture headers: the cold start | 4.7 | 6.0 | 5.9 | 6.9 | 12.0 | 5.1 | `read` | 1.9 | 64 |
| Tiles | 16.9 | 20.9 | 20.9 | 27.0 | 39.7 | 12.7 | `read` | 13 | 71 |
| Geometry | 17.2 | 21.5 | 21.5 | 28.1 | 41.0 | 12.9 | `read` | 0.03 | 185 |
| Live cache file | 17.7 | 22.0 | 22.4 | 29.1 | 42.0 | 12.9 | `open` | 126 | 889 |
| Frame | 22.6 | 27.9 | 28.3 | 31.3 | 44.3 | 13.0 | `write` of 256 KiB | 86 | 604 |
| Log | 22.6 | 27.9 | 28.6 | 31.6 | 44.4 | 12.8 | `write` | 61 | 310 |
| Compositor | 25.8 | 29.8 | 29.4 | 32.5 | 45.4 | 12.9 | `read` | 3.3 | 839 |

| Until 32.4 s | Computing | Sending | Waiting for I/O | Idle | Stolen | Disk busy, % of the time | Busiest server thread | MB/s in; out |
|---|---|---|---|---|---|---|---|---|
| Hosts | 52: release mounts 30, live mounts 12, tasks 10 | 25 | 14 | 1 | 8 | 11 | | 77; 10 |
| The last 12 of those | 54 | 19 | 9 | 1 | **18** | 15 | | 52; 7 |
| Sites | 26 | 35 | 0 | 30 | 8 | 10 | **77** | 4; 178 |
| Stores and gateways | 28: stores 16, gateways 12 | 32 | 1 | 29 | 10 | 19 | 30 | 48; 74 |
| Meta servers | 8 | 17 | 0 | 70 | 5 | 10 | 56 at the leader | 2; 3 |

The last machines again lost more time than the others, and moved a third fewer bytes for the same share of their cores.

The small tasks in one directory, with the same kills, made 1,986 tasks/s instead of 1,062: 77,805 in all, with no wrong answer and no error, and
from all machines. No 5 s after the first had under 1,750. The longest call took 4.2 s instead of 10.0. A write took 180 ms in the median, and a create 478.

### What stands in the way

| Limit | Measurement | Next change |
|---|---|---|
| The hosts' cores, most of all for release reads | 640 tiles are 10 of a task's 18 s. Page faults are a seventh of a busy host's samples. Its disk cache writes 33 MB per task. | Read into recycled buffers. Send fewer packets per miss. |
| Guesses on busy hosts and sites | 29 MB from sites for 18.5 distinct | A rule by the site's utilization was reverted, because no test showed that it acts (dcfc969e). |
| A site's one loop | 77% of a core, on machines that are 30% idle; page faults are 13% of it | Add workers with 3 cores too. |
| The leader's loop, at about 2,500 small tasks per second | 77% of a core, although a query loop has started. Each exchange still takes 180 ms, and where it waits is not measured. | The commit pipeline, and a histogram of each wait in the gateway and the leader |
| Direct writes from hosts without a free core | The false timeouts above | |

**Not measured: `--write-back` under `release exec`.** That wave never started. Its mounts and its directories, which each machine
creates one after the other, were ready 5 to 27 s after the start, for which about 35 s had been allowed. Nothing shows whether those options slowed them.

## Why a publish takes 5 to 11 s

The links of the two root sites are the limit, not the catalog or a straggler's timeout. Each release of the wave has 109 MB of new payload, and a root sends that to four children.
On a quarter of the farm, the sites' logs gave:

| Staging | MB | Seconds | A root sends, MB/s |
|---|---|---|---|
| One late site, alone | 109 | 1.4 | |
| 10 idle sites | 1,079 | 16.7 to 20.7 | 250 |
| 10 sites during four waves | 109 | 2.8 to 7.3 | 60 to 155, beside the hosts' reads |

A child ended within 0.2 s of its root in most cases, so the tree is pipelined. The full-size run has no such logs. Its sites sent 178 MB/s to hosts, and its tree had one more level.
Two children per site would halve a root's bytes and double the depth. That was not tried: on links of 25 Gbit/s, `site.staging_rate` is the limit first.

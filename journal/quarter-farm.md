# A quarter of the farm: releases, the peak load and faults

## Question

[The wave at full size](farm-wave.md) ran neither the peak load nor a fault of a whole machine. One machine cannot show either: its 32 cores
run the load and the servers, a killed process still resets its connections, and its page cache survives. With 1,600 hosts on one volume:

1. Does a release reach every host within 2 s of its activation, during a cold wave, with transactions in progress and a site down?
2. Where do the 180 ms of an exchange with the leader go, now that each wait has a histogram?
3. What rate does one volume carry through 30 real gateways and stores, and which resource ends it?
4. How long does that load stall when a gateway pauses, the leader loses power, a rack is destroyed or a minority is cut off? Is anything
   that was acknowledged lost when all servers lose power?

The smallest cluster with a quarter of the hosts and servers, and the full-size run's load per machine, has 60 machines and 242 cores.

| Machines | Cores each | Each runs |
|---|---|---|
| 3 | 8 | A meta server |
| 15 | 4 | 2 stores and 2 gateways, in 5 racks |
| 10 | 3 | A site |
| 32 | 4 | 50 hosts |

The machines are VMs whose network is a tunnel in user space, with round trips of 2 ms or more. They lost 15 to 25% of their CPU time to other
guests on average, and single ones 60%. Every figure is from one run of `tools/farm_wave.py`, with the options of [the full wave](farm-wave.md).

## Commit a6c1bb4e

No run had a wrong answer or an error.

### The wave and its release

| | Default mounts, with one site down | `--write-back`, under `rowan-exec` |
|---|---|---|
| Verified tasks; per second until the last has ended | 3,450; 57 | 4,252; 76 |
| 90% of the tasks are verified, s | 40 | 39 |
| The limit: 85 ms per task, and 28.7 MB at the tunnel's 8.0 and 6.9 ms per MB, s | 8.4 | 9.7 |
| **Time over the limit** | **4.8** | **4.0** |
| First tasks: half of the machines have finished, 90%, the last, s | 25, 43, 61 | 20, 35, 44 |
| Cold start: p50, longest, s | 5.0, 23.1 | 3.4, 12.7 |
| Hosts: computing, sending, waiting for I/O, idle, stolen, % | 53, 20, 7, 4, 16 | 54, 22, 8, 1, 16 |
| Per task: the hosts' CPU time, ms; packets; MB received | 1,220; 2,197; 34 | 927; 1,867; 31 |

One machine missed the start of the second wave by 0.6 s, and is left out. The last machines of the first had lost 55% of their CPU time.

The release was staged in 4.9 s, beside a transaction that stayed half done and one that committed seven times. All 1,600 hosts resolved it
within **0.72 s** of the start of its activation. None went back, and none read a mixed texture set.

Small tasks in one directory made 908 per second. A create or a rename took 110 ms, and an open of a replaced file 115 ms, while a gateway's
call took 24 ms for a commit and 15 ms for a validation. So the guess that one exchange waits for a slow lease holder was wrong: revocations took
3.6 ms on average. A system call is several exchanges in series, on hosts without a free core. The leader put only 1.6 commits into an entry.
The first attempt at this wave missed its start, because its set-up took 25 s.

### The peak load and faults

4 KiB operations on one block volume of 1 GiB, 10 reads per write, Zipf 0.99, from 1,600 sessions.

| Load | Operations per second | Reads: p50, p99, ms | Writes | Packets per second from a machine of stores and gateways |
|---|---|---|---|---|
| Closed loop | 230,000 | 113, 587 | 164, 705 | 19,800 |
| Open loop | 150,000 | 56, 285 | 71, 327 | 20,000 |

A quarter of the peak is 412,500. The machines of the stores and gateways end it, and not the leader, whose loop had 66% of a core. They send as
many packets at 65% of the load as at 100%, so they are saturated at either, and the latency is that of their queues.

| Fault at 140,000 operations per second | Longest request in the majority, s |
|---|---|
| None | 0.8 |
| A gateway pauses for 30 s | 1.9 |
| The leader falls silent and loses power, during that pause | 2.2 |
| A rack with a meta server, and 100 hosts, are cut off for 10 s | 1.8 |
| Another rack is cut off for good | 1.7 |

Afterwards every block was compared with the 1,080,304 acknowledged writes, and none was lost. Then all servers lost power under 100,000 operations
per second, and restarted without that rack and one meta server. They served about 2 s later, and none of 362,242 acknowledged writes was lost. The
oldest requests waited for 10 s more, while the backlog was served.

## The second run

The question for the same cluster: what do the smaller guesses, the reused disk cache batches, the site's three loops, the saved validations and
the commit pipeline gain where the hosts' and servers' cores are the limit? What is the latency of the load on that network when it is idle,
and how long does it stall when two of five racks are cut off?

## Commit 8a54be9e

The same commands ran on another set of machines, whose tunnel cost 4.7 and 5.7 ms per MB instead of 8.0 and 6.9. So part of each gain in time is
theirs, and the runs do not divide the rest by change. The counts of packets and bytes do not depend on them. No run had a wrong answer or an error.

| | Default mounts, with one site down | `--write-back`, under `rowan-exec` |
|---|---|---|
| Verified tasks; per second until the last has ended | 4,693; 71 | 5,055; 111 |
| 90% of the tasks are verified, s | 38 | 37 |
| The limit, counted as above, s | 8.0 | 9.8 |
| **Time over the limit** | **4.8** | **3.7** |
| Per task: the hosts' CPU time, ms; packets; MB received | 886; 1,682; 30 | 745; 1,632; 27 |
| Sites' bytes per distinct byte; in the first run | 1.14; 1.19 | 1.06; 1.22 |
| Hosts: computing, sending, waiting for I/O, idle, stolen, % | 66, 14, 8, 1, 11 | 55, 20, 7, 1, 17 |

| End of a phase of the first task, default mounts, s | Half of the machines | 90% | Last | Tail |
|---|---|---|---|---|
| Both mounts | 2.9 | 3.3 | 3.5 | 0.2 |
| Small files | 4.0 | 5.0 | 12.0 | 7.0 |
| Texture headers: the cold start | 4.7 | 5.8 | 13.6 | 7.8 |
| Tiles | 14.6 | 17.1 | 62.4 | 45.3 |
| Frame | 16.9 | 18.9 | 65.4 | 46.5 |
| Compositor | 17.2 | 19.5 | 66.4 | 46.9 |

The last machines had lost 38% of their CPU time on average, and up to 51%. The tail of 47 s is [one machine that lost 60%](wave-limits.md#the-tail-on-many-machines). It
halves the default wave's rate: from 10 to 40 s, 149 tasks ended per second.

The release was staged in 3.4 s, and all hosts resolved it within 1.12 s. Small tasks in one directory made 1,044 per second, with a create at 235 ms
instead of 94. A meta server lost 53% of its CPU time in that run, against 30%, so it does not show whether the change or the machines did that.
The leader's quorum round took 37 ms instead of 5, and 85% of the commits came through query loops instead of 7%. Their extra wake-ups are the suspect.

| Load | Operations per second | Reads: p50, p99, ms | Writes | Packets per second from a machine of stores and gateways |
|---|---|---|---|---|
| Open loop | 5,000 | 7, 38 | 12, 41 | 2,300 |
| | 50,000 | 16, 66 | 16, 62 | 11,500 |
| | 150,000 | 28, 101 | 29, 105 | 23,700 |
| Closed loop | 392,000 | 73, 285 | 82, 294 | 31,200 |

Those machines lost 6% of their CPU time instead of 17%. At 150,000 the gateways got 19,000 probes instead of 172,000, and the p99 is within three times
the idle one. With the leader's rack and another cut off at 100,000, the longest request took 1.7 s, and none of 263,240 acknowledged writes was lost.

## What stands in the way

| Limit | Measurement | Next change |
|---|---|---|
| The hosts' cores | The release mounts take 31 to 39% of them, and idle time is 1%. A cold task sends about 2,400 requests to its release mount, of which 1,000 look up `current`. | Pin jobs. Remove wake-ups and page faults per miss. |
| Packets of the small operations | A gateway sends 1.3 messages per operation, of which 0.9 is the reply. A session has 94 operations per second, so its replies cannot share a message. | More cores for the gateways than this test bed has |
| The leader of a busy directory | 1.6 commits per entry, and a create of 94 to 235 ms where a commit takes 24 | Measure the hosts' floor flushes, whose disks are saturated. That they are the cause is a guess. |
| A backlog after an outage | It seems to stay at the gateway that received it, while others are idle | Let a waiting request move |

# Threads for mounts, and the cost of `current`

Loop turns on readers, readers in live mounts and replies from the caller's core have since been deleted: see
[busy-hosts.md](busy-hosts.md).

## Problem

Each path walk through `current` costs one FUSE request, because no answer may depend on a kernel timeout. One thread
read all requests, between its bulk transfers, and two helpers wrote replies. 16 callers got 5 to 7 times the rate of one.

All figures are from a 32-core AMD EPYC virtual machine that ran nothing else, with three alternating runs. In some runs
the machine waited for its host's CPUs, which explains the low values.

## The roofline of one request

`tests/benchmark/fuse_request_benchmark.cc` answers LOOKUP with ENOENT and does nothing else. Thousands of calls per
second, as the range of three runs; there is one reader per caller unless the row says otherwise:

| Readers wait by | 1 caller | 4 | 16 | 32 | CPU per call with 16, µs |
|---|---|---|---|---|---|
| Blocking `read`, as libfuse's pool does | 17 to 22 | 42 to 49 | 50 to 68 | 66 to 127 | 272 to 540 |
| `EPOLLEXCLUSIVE` | 14 to 16 | 47 to 49 | 63 to 83 | 51 to 133 | 282 to 421 |
| epoll, one reader | 13 to 16 | 61 to 71 | 81 to 102 | 83 to 101 | 27 to 32 |
| Polling | 31 to 36 | 98 to 132 | 206 to 304 | 292 to 370 | 71 to 99 |
| Polling, at most 4 | 34 to 42 | 119 to 137 | 267 to 295 | 265 to 292 | 31 to 35 |
| Polling, at most 8 | 33 to 48 | 107 to 128 | 312 to 344 | 346 to 414 | 39 to 43 |
| Polling, with `SCHED_IDLE` | 30 to 35 | 113 to 137 | 246 to 303 | 304 to 357 | 63 to 81 |
| Blocking, pinned to the caller's core | 84 to 89 | 108 to 112 | 115 to 143 | 73 to 108 | 99 to 123 |
| Polling, pinned to the caller's core | 79 to 95 | 216 to 284 | 327 to 359 | 311 to 341 | 44 to 49 |

The wrong guess was that a pool of sleeping readers scales. It is slower than one reader, probably because the kernel wakes
a reader, which takes about 10 µs here, while it holds the lock of the connection's only queue. No way of waiting gets more
than about 350,000 requests per second from 16 callers, so 12 times one caller would need a single caller below 29,000.

Sharing the caller's core is 2.5 times as fast for few callers and no faster for 16. A profile of `current` with 16 callers, at 300,000
calls per second, shows why. 57% of the machine is idle. The mount's 8 threads spend 11 to 12% of it in the unlock that ends a
wake-up, and 3 to 4% in other spinlocks; no function of Rowan reaches 0.7%. Callers wait for the same locks. That run had 317,000,
332,000 and 359,000 calls against 33,000, 32,000 and 33,000 from one caller: 10.3 times, and the roofline above.

## Design

Only one reader sleeps on the device, and up to 8 poll while they are busy.

| How a thread answers | Result |
|---|---|
| Thread-safe copies of the caches and of the permission checks | Rejected: every handler would exist twice |
| It passes the request to the loop | The fallback while the loop is busy |
| It runs a turn of the waiting loop itself (`TryRunTurn`) | Chosen |
| A separate path that needs no loop | Chosen for `current` alone: two atomics of the lease, the pins and a ready reply |

Thousands of `stat` calls per second, with each part removed by itself. These runs had a permanent reader in live mounts too:

| | `current`, 1 caller | 16 callers | Live at depth 2, 1 caller | 16 callers |
|---|---|---|---|---|
| Before | 26, 20, 33 | 181, 61, 171 | 9.9, 6.8, 10.9 | 56, 43, 54 |
| All parts | 33, 29, 33 | 308, 228, 340 | 7.6, 8.1, 13.1 | 21, 20, 64 |
| Only one thread | 31, 32, 36 | 87, 89, 91 | 11.5, 12.8, 12.6 | 24, 26, 26 |
| No separate path for `current` | 34, 21, 34 | 199, 168, 196 | | |
| No turns on readers | 38, 31, 33 | 336, 332, 350 | 8.1, 8.4, 9.1 | 25, 22, 27 |
| A thread added at 55% load, not 70% | 28, 32, 36 | 280, 308, 325 | 7.6, 11.5, 12.1 | 21, 59, 61 |

`current` is at the roofline, and 10.3 times one caller in the quietest run. The render wave on one machine did not change
(102 and 105 tasks/s in that run, 59 to 63 and 44 to 66 in the others).

Live mounts had become worse in two ways. Once the loop fell behind, the reader only passed requests on, never looked busy
and started no other thread, while the loop woke every caller itself. And for one remote read both the reader and the loop
polled, which took 175 µs of CPU instead of 96. So the loop of a live mount reads the device itself, and starts threads
only under load.

## Order

`close` does not wait for its RELEASE, which ends a `flock`. With several readers the caller's next lock request could
overtake it, and fail. One reader at a time would put the kernel's copy on the serial path. Instead a request that changes
something waits until the reads that were in progress have ended.

## TLS

A reader encrypts and sends what its turn has produced, but turns do not overlap. So the TLS of one mount still uses one
core at a time, and only the copies from and to the kernel run beside it.

## A free `current` for pinned jobs

A bind mount on the symlink would still revalidate its entry. So `release exec` covers the mount with a tmpfs, in a
namespace of the job's own. A user namespace would allow that without root, but breaks setuid programs and shows other
owners as nobody. On a host whose mounts do not propagate, the job would miss later mounts and keep old ones alive, so it
stays in the host's namespace there too. A test stops the mount's process, and the job still reads through `current`.

## Against 0.1

Thousands of calls per second with 16 callers, three alternating runs, at `d12f848`.

| Call | 0.1 | Threads |
|---|---|---|
| `stat` through `current` | 167, 157, 169 | 320, 341, 318 |
| The same under `release exec`, in its own namespace | | 6,668, 6,216, 6,461 |
| `stat` at depth 2 on a live mount, which then checked permissions itself | 35, 36, 37 | 63, 62, 56 |
| 4 KiB reads on a live mount | 77, 84, 77 | **25, 25, 27** |

The reads cost 33 µs of CPU each in both builds, so the mount used under one core, where 0.1 used 2.6.

The first thread started at 24 replies per millisecond, which is just the rate at which the loop saturates. And it was parked after
200 µs without work, less than the round trip between two bursts of replies. Now the rate over several milliseconds requires
threads. That alone was not enough: a thread that also reads sends each request to the gateway by itself. Thousands of calls per
second, and the mount's cores, with a window of 4 ms:

| Threads that the rate requires | Reads, 4 callers | 16 callers | Cores | `stat`, 4 callers |
|---|---|---|---|---|
| None | 10, 30, 23 | 20, 19, 26 | 0.7 | 9, 13, 11 |
| 2 that read and write | 15, 29, 13 | 27, 59, 9 | 0.9 to 3.3 | 19, 18, 18 |
| 4 that read and write | 29, 13, 21 | 65, 53, 59 | 4.8 | 23, 18, 18 |
| 2 that only write (chosen) | 39, 35, 33 | 79, 78, 85 | 3.0 | 17, 17, 18 |
| 3 that only write | 36, 31, 3 | 79, 60, 33 | 2.4 to 4.0 | 19, 18, 5 |

The window was then doubled, so that the burst of a few path walks starts no thread.

## Replies from the caller's core

A program that walks a live tree makes one request at a time: 22 or more per file for `ls -lR`, and 3 for `du`. Their number is
fixed while the kernel caches nothing, so only their time can fall. Mean µs per request of a server that only answers ENOENT, three
runs on a busy machine:

| The server | µs |
|---|---|
| Polls on a core of its own | 47, 45, 44 |
| The same, and a `SCHED_IDLE` thread keeps the caller's core from halting | 41, 39, 41 |
| Sleeps on the caller's core, at normal priority. The caller then moves away. | 81, 86, 65 |
| Polls on the caller's core, with `SCHED_IDLE` | 16, 16, 16 |
| Polls on a core of its own, and a `SCHED_IDLE` thread on the caller's core writes the reply (chosen) | 18, 17, 18 |

So the cost is the interrupt between cores, not the halt. The fourth row would run handlers at idle priority, and any busy process
could then stall the whole mount. In the fifth it can delay one reply, until the loop's monitor restores the writer's priority.
With a busy process started 40 times on the caller's own core, the slowest of 9,000 `stat` calls took 12 ms.

Seconds for a cold tree of 800 files on an idle machine, with the directories prefetched in both columns:

| | Without the writer | With it |
|---|---|---|
| `ls -lR` | 0.72, 0.54, 0.67 | 0.44, 0.43, 0.40 |
| `du` | 0.157, 0.113, 0.133 | 0.112, 0.091, 0.094 |
| Python imports | 1.42, 2.89, 1.74 | 1.02, 1.07, 1.13 |
| `rm -r` | 1.22, 1.14, 1.51 | 1.52, 1.42, 1.42 |

`rm -r` waits for commits and gained nothing, so the writer now needs a request every 300 µs instead of every millisecond. It also
notices a move of its caller by not being preempted, instead of reading `/proc` each millisecond. Neither was timed by itself.

## Threads only while `current` is busy

A cold task makes about 1,500 other requests, each of which the permanent thread read and passed to the loop. That thread had 27% of a cold mount's samples,
and a pinned job has no lookup of `current` for it to answer. A release mount now reads on its loop, and starts the threads once 512 such lookups take less than 50 ms.

Unpinned lookups did not get cheaper. In a profile of a serial caller, the checks of the tag and the lease were 3% of the mount's samples; the rest was
reading, writing, waking and polling. A mount that has had a pin also reads `/proc/TID/timerslack_ns` for each, and the opening of that file was 9% of its samples. What would help is a reply from the caller's
own core: 7 µs against 35 to 55. FUSE over io_uring gives that, but it needs Linux 6.14 and a module parameter that is off by default.

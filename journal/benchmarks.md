# The benchmarks and their parameters

Two workloads decide what gets optimized, so they must resemble a farm, run unchanged on other systems where that is
possible, and count nothing that they have not verified. No trace of a real farm was available: the parameters below are
estimates, chosen before any run on Rowan. Options are marked *reasoned* unless they were measured.

## Render wave (`rowan bench assets`, `rowan bench render`)

32 tasks run at a time, on 4 hosts. A host is one asset directory and one shot directory. One task:

| Step | Amount | Why |
|---|---|---|
| Read the manifest | 1 file | Names the release that the task starts on |
| Load small files | 50 of 2,000, Zipf 0.99, 0.25 to 16 KiB, each with `stat`, `open`, `read` | Plug-ins and shaders |
| Probe search paths | 0 to 6 ENOENT before each file, about 140 in all | Three quarters of the `stat` calls fail |
| Sample textures | 16 of 64, Zipf 0.99; a 4 KiB header and 8 unaligned tiles of 2 to 48 KiB each | 3.2 MiB; the hottest gets a fifth |
| Stream geometry | 4 MiB in 256 KiB reads; 8 files, by frame number | Sequential, and shared between hosts |
| Read the live cache | 256 KiB, which the last host replaces every 100 ms | No cache with a timeout gets it right |
| Write the frame | 4 MiB in 256 KiB writes, `fsync`, `rename` | 12 MiB on disk with three copies |
| Append to the log | One line with `O_APPEND`; one log per host | Checked at the end through another host |
| Composite | Another thread reads the frame through the next host, and deletes it | Only then does the task count |

The assets take 176 MiB. Each version replaces every tenth file (20 MiB), and version 2 includes the hottest of each
kind, so that a rollout cannot go unnoticed. The **cold start** is the time from a task's start until its small files
and texture headers are read, for the first task of each of the 32 threads; its p99 is therefore the slowest of them.

Each file starts with its version, and the rest is a function of (file, version, offset). So a reader needs no copy, and
tells wrong bytes from a stale or mixed version.

- By default a task resolves `current` once, and every file must belong to exactly that release.
- With `--through-current`, each call resolves it. A file must then be at least as new as any release that any task had
  seen before the `open`. `tools/benchmark.py` uses this mode, because it is the harder one for a cache.
- The live cache must be at least as new as the last `rename` that had returned, and as any earlier read.
- ENOENT for a file that must exist is a wrong answer, not an error.

Rejected (*reasoned*): a checksum per file, which cannot check a tile without reading the file; one log for all hosts,
which would measure whether a peer has cluster-wide `O_APPEND`; an unbounded compositor queue, which would let frames
fill the disk and count tasks that nobody had verified.

Options vary the number of small files, textures and log lines, the size of the write calls, and which tasks share an output
directory. On many machines (`tools/farm_wave.py`), each host has a second mount for its compositor, so that no messages
between the processes are needed. One process replaces the live cache. The others cannot know when that returned, so they
check only that it is whole and never goes back.

These amounts may differ from those of the program that first measured the peers, so compare only with peers
measured by this one (`tools/benchmark.py --systems`).

### At the farm's ratios (`tools/farm_wave.py`)

The amounts above, with 2 hosts per site, hid that prefetching fills the sites' links. The shapes in `tools/harness/wave_shapes.py`
read 22 MB per task. With them, release 0.2 made about 4 tasks/s on the farm slice (67 of 80 machines reported), and its sites sent
10 bytes per distinct byte. With `--write-back --no-prefetch` it made 36, and cached MooseFS 16 to 25. The one-machine form shows the
same: 1.0, 6.3 and 5.2 tasks/s, one run each.

- That form adds no delay, so it does not show the slice's next limit, which is hundreds of misses in series.
- TCP's own segment counter was tried for messages, but a tunnel's segments inflated it. The interface's packets
  are counted instead, which includes bare acknowledgements.
- The rate divides by the time until the last task has ended, so one starved VM can lower it by a fifth.

## Peak load (`rowan bench load`)

4 KiB reads and writes, 10:1, on block volumes, with Zipf 0.99 over the blocks. A multiplication scatters the hot blocks
over the volume, identically in every process. The default 2 GiB is 2.7 times the three 256 MiB gateway caches that
`tools/benchmark.py` configures. The stores' page cache is not limited, so on one machine a cache miss costs a hop but
rarely a disk read. Each operation uses a random session, and sessions are spread over all gateways, so every hot block
is read and written through all of them. The calls go to `ViewReader` and `VolumeClient`, below any client cache.

With `--rate`, arrivals are Poisson and latency runs from the scheduled arrival. A thread keeps at most 32,768 operations
in flight; later arrivals wait, and those still waiting at the end are reported as dropped. Without `--rate`, a closed
loop finds the maximum; its latencies only restate its depth.

The sessions of one thread share a connection per gateway, which batches better than separate hosts would.
`--connection-per-session` is the honest setting for a claim about 6,400 hosts.

For many machines: run once with `--duration 0` to prefill, then everywhere with the same `--start-at`. The JSON has the
histograms, so that percentiles can be merged.

### Checking freshness at 500,000 operations per second

| Option | Verdict |
|---|---|
| Record a history and run `rowan bench check` | *Reasoned*: gigabytes per minute |
| Compare the versions in the replies | *Reasoned*: trusts the system under test, and says nothing about the bytes |
| One writer per block, with a counter | *Reasoned*: removes the concurrent writes to hot blocks, which are the hard case |
| A ring of completion times, indexed by write | *Reasoned*: forgets exactly the old writes that a stale cache would return |
| Per block, the writes that are not yet superseded | Chosen |

A read loads the lowest sequence that it may return before it starts, without a lock. A slow write holds that bound back
while it is in flight, so the check can miss a stale read then; it never raises a false alarm (tested on random
interleavings of an atomic register). Other processes' clocks are unknown, so their writes are checked for content, and
only the last one that this process saw and then overwrote is checked for staleness.

Measured with `perf`: the generator takes 11 µs of CPU per operation at 97,000 per second on two threads, of which the
checks and the Zipf draw are about an eighth. The rest is the client library, TLS and the kernel. One surprise: 2% was
`logl`, which libstdc++'s real distributions call for every value when built with clang; they were replaced.

## First figures

One run each of `tools/benchmark.py --duration 10 --max-tasks 600`, on 32 vCPUs that were also compiling (load average 37
to 57). They show that the tools work, and are no baseline.

| Render wave | Tasks/s | Cold start p50 / p99, ms | Server CPU per task, ms | Wrong answers |
|---|---|---|---|---|
| Rowan | 22.5 | 654 / 870 | 203 (meta 62, gateway 57, store 51, site 33) | 0 |
| A local directory, one copy, warm (3 s) | 316 | 7 / 22 | | 0 |

| Peak load | Reads/s | Writes/s | Read p50 / p99, ms | Server CPU per operation, µs | Wrong answers |
|---|---|---|---|---|---|
| Closed loop, depth 1,024 | 56,360 | 5,582 | 13.9 / 45.1 | 80 (gateway 38, store 25, meta 17) | 0 |
| Open loop at 70% | 39,584 | 3,944 | 9.7 / 36.7 | 119 | 0 |

## Lost writes across machines

A process of the peak load cannot tell whether another's write, which it finds in a block, came before its own or after.

| Option | Verdict |
|---|---|
| Each process writes only its own blocks | Reasoned: the hot blocks would have one writer, which changes the load. |
| Each block has its write's start time | Reasoned: a write may commit seconds after its start, so a loss within a stall would go unseen. |
| Each process logs when its writes started and were acknowledged, and `rowan bench verify` reads all logs | Kept: 40 bytes per write. It cannot see the loss of a write that started within the clocks' error of the surviving one's acknowledgement. |

The logs travel through a volume after the recovery, so the machines need no other channel.

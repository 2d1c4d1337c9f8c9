# What a render task costs the live side

## Problem

Of a warm task's 172 ms of CPU in 0.4, 102 were in live mounts, gateways, meta servers and stores. The goal for the whole task is 100.

A profile on a busy machine (`rowan bench render`, 8 tasks on 4 mounts, no polling) showed that the cost is wake-ups: 1,300 context switches per task.
The only functions above 2% were the scheduler's and `memmove`.

| Thread | Switches per task | Cause |
|---|---|---|
| The stores' io_uring workers | 327 | Five per batch, because ext4 makes an append wait for its data, its inode and the flush in turn |
| The stores' loops | 190 | An upload, a put and a completion for each of 96 fragments |
| A mount's floor writer | 179 | A flush of the directory and one of the file per save |
| A mount's loop; its threads for stores | 177; 104 | FUSE requests and replies; four threads share the six fragments of a write |
| Meta servers; gateways | 143; 119 | |

## Changes

Counts per task, with 4 tasks on a machine whose load average was 150; one run each. Such a machine forms few batches, and makes the voters' flushes uneven.
The last column also has other changes of the same period, to probes and watches.

| | Before | The floor's direct write | All changes |
|---|---|---|---|
| Switches of the floor writer | 232 | 147 | 117, by [the change version](floors.md) |
| Switches of the stores' disk workers, which mostly write as witnesses | 186 | 164 | 74 |
| Switches of the shard's three loops | 333 | 305 | 283, with [one follower per poll](term-polls.md) |
| Page faults of the mounts' loops | 1,087 | 1,109 | 131 |
| All switches of the live side | 2,548 | 2,299 | 2,052 |
| Its CPU time, ms | 323 | 273 | 256 |

- **The wait for the last voter** was 2 ms, after which the leader calls five witnesses. On a busy disk all voters are slow, and the witnesses' flushes made
  them slower. The leader now waits as long again as the majority has taken, up to 20 ms, which is what the witnesses would cost.
- **Dead blocks.** A compositor's cache kept each frame after its lease had ended, so every frame faulted 4 MiB in until the cache was full. A new stream now
  frees them. In a steady state this saves no faults, only cache space.
- **Write-back** keeps the buffers of sequential writes from 64 KiB on, which removes the `WriteBuffer` row below.

## On an idle machine

32 vCPUs and one disk; `tools/benchmark.py --only render --duration 5` with a fifth of the assets, and `--only file --duration 2 --file-scale 0.1`, in three
alternating rounds without an error or a wrong answer. The builds are 9465d549 and fa91fba3, which differ also in their prefetching, watches and meta servers.

| | Before | After | Goal |
|---|---|---|---|
| Wave, tasks/s | 109, 109, 95 | 129, 115, 112 | About 170 |
| Machine CPU per task, ms | 132, 135, 142 | 114, 119, 121 | 100 |
| With `--write-back`, but not under `release exec`: tasks/s | 139, 127, 120 | 151, 152, 145 | |
| The same, CPU per task | 109, 111, 114 | 102, 98, 102 | |
| A task's create, rename and unlink together, ms | 78, 83, 94 | 48, 58, 57 | |
| Its 16 writes, ms | 160, 157, 181 | 152, 166, 174 | |
| 4 KiB write and `fsync`, per second | 571, 540, 527 | 589, 565, 567 | 700 |
| Create with `fsync`, 16 processes | 383, 415, 444 | 511, 531, 526 | 600 |
| `rm -r`, files per second | 563, 590, 606 | 703, 640, 668 | |

| The new build with one change | Tasks/s | CPU per task, ms |
|---|---|---|
| None | 129, 115, 112 | 114, 119, 121 |
| Every answer waits for the volume's version | 115, 119, 114 | 121, 120, 119 |
| The wait for the last voter is 2 ms again | 121, 125, 123 | 114, 115, 118 |
| A store pauses 1.5 ms after a bulk batch of several records (not kept) | 123, 122, 110 | 109, 109, 118 |

None of these differs by more than the noise. The guess that witnesses slow this wave was wrong: the longer wait gains nothing here, and may cost a few percent.
Its only measured gain is the halved work of the witnesses on an overloaded machine.

**What stands in the way.** Two thirds of a task's time are its 16 writes, which did not get faster: each waits for the stores, the Raft logs and the floor
in series, and [the one device](wave-accounting.md) serves all of them in order. At its 1,185 MiB/s, the 6.5 MiB of a task alone allow 182 tasks/s, and `--write-back`
reaches four fifths of that. A single 4 KiB write gained only 5%, far less than a flush's time predicted; that chain was not traced again. On another VM,
an earlier run of [the comparison with 0.4](../docs/performance.md#this-version-against-04) gave 707 and 728 per second in its two undisturbed rounds. It also found cold reads of small files
slower, by a quarter with 16 callers. The cause is not known; a poll's wait for one given follower and the new watches are both on that path.

**Small commits behind bulk data.** `tools/farm_wave.py local` with 12 hosts and limited links, one run each, did not reproduce the delay seen between machines: a create's
median was 7.2 ms before and 6.6 after, and an append's 5.6 and 5.4. Their p99 was 27 ms before, and 35 and 32 after. That delay remains open.

## Copies

A wrapper around `memcpy` timed each caller, with `--write-back`. All copies in user space took 15 of 164 ms, so reusing buffers had less to gain than the count
of 15 copies per byte suggests. What costs is the first touch of a buffer, which moves to the next reader if its copy is removed.

| Caller | MB per task | ms |
|---|---|---|
| OpenSSL's record buffers, in and out, on hosts and stores | 44 | 7.4 |
| Adding and removing checksums | 10.8 | 3.2 |
| `WriteBuffer` | 4.2 | 1.5 |
| The FUSE request's slot, and its buffer | 8.8 | 1.5 |
| A store's aligned pages | 6.4 | 1.4 |

Only [a record layer of our own](tls-cipher.md) removes the first row. Read-ahead in OpenSSL 3.0 would save its input copy, but moves the rest of its buffer for every record.

## Reasoned about, not built

| Idea | Why not |
|---|---|
| The put beside the commit | The entry would be committed if its fragments are durable, and a new leader would ask the stores. But versions depend on that decision, so entries must apply in order, and one slow store would stop the shard. Deciding in a second entry costs the flush that the overlap saves. |
| Puts for a whole reservation in advance | It saves 96 messages. But an object's id contains its size, and 6,400 hosts would keep 300,000 calls waiting at the stores. |
| One thread for a write's fragments | It saves about 60 switches, and sends 384 KiB in series, which delays each write by about 0.25 ms. |
| `CloseFile` with the next mutation; logs that overwrite | Both existed already. Only a store that grows still appends. |
| A priority for the short lane's sockets | `fq_codel` already prefers sparse flows, and the queues of a switch or a tunnel ignore it. |
| Fewer steps per 4 KiB operation | A new profile was as flat as [the last](small-operations.md): no function of Rowan had more than 3.3% of a gateway or a store. The goal of 25 µs needs fewer bytes through cipher and sockets. |

# Many small files on a live mount

## Where the time goes

The kernel's tracepoints `fuse_request_send` and `fuse_request_end` give each request's time as its caller sees it. One run each
of the programs of `tools/benchmark_programs.py` with 800 files, on a busy machine, where a commit took 1.3 to 2.3 ms and one with
data about 3.1 ms. The first four used `--write-back`.

| Program | Requests per file | Durable steps per file, one after another | Their share of the time |
|---|---|---|---|
| `tar -x` | 15 | Create; payload; its commit | 74% |
| `git clone` | 26 | The same | 66% |
| `rsync -a` | 38 | The same; rename | 69% |
| SQLite, per transaction | 78 | Create; three times payload and commit; unlink | 67% |
| `rm -r` | 5 | Unlink | 63% |
| `du` | 3.7 | None, but 4 validations per directory | 59% in those |
| Python imports | 57 | None, but 23 validations and reads per package of 20 modules | 34% in those |

## Programs that write

No commit in that table can go. A change of a name returns after its commit, `close` and `fsync` return after theirs, and payload
is durable before a commit names it. MooseFS acknowledges a change of a name from the memory of one master, in about 0.3 ms.
So `rm -r` would need a durable, replicated commit of 0.45 ms to reach half its rate. These were only reasoned about:

| Option | Why not |
|---|---|
| Acknowledge creates and unlinks under a lease on the directory | An acknowledged change could be lost. |
| Let `close` return before the commit | The same, and `close` could not report an error. |
| Put small payload into the Raft log | One durable step fewer per file, but payload never goes there. |

## Programs that read

`du` waited four times in each directory: for its attributes, its listing, the first lookup, and the prefetch of the siblings that
this lookup started. Three changes, measured together:

- A listing's names are kept, and answer READDIR under the directory's lease.
- A program that lists a subdirectory of a listed directory is walking, so the next ones are fetched ahead (`TreePrefetcher`).
  Its order is unknown, since `ls` sorts by name and `du` does not. So a miss adds 4 directories to the lead, and a hit adds 1 while
  the lead is below 128. An unbounded lead would evict what it has fetched.
- The credit for prefetching small files belongs to the mount instead of one directory, which cost 4 misses each.

| Requests of over 150 µs | Before | After, on a far busier machine |
|---|---|---|
| `du`: READDIR; LOOKUP; GETATTR | 41; 84; 47 | 3; 16; 23 |
| Imports: READDIR; LOOKUP; READ | 41; 483; 320 | 4; 112; 60 (of sources, without bytecode) |

What remains is the number of requests times about 10 µs ([mount-threads.md](mount-threads.md)). For `ls -lR` that roofline is
0.2 s, and MooseFS takes 0.18 s, because the kernel caches its names for a second.

A second walk after the leases had lapsed made one round trip per file, since each name of a listing was prefetched only once.
That was found by reading.

## `maketx`

Its trace had no commit to blame. Each `lseek(SEEK_END)` after a write took milliseconds on a busy machine, although the write lease
answered it. The mount did not know whether the writer had woken up and raised the kernel's size yet, so it raised that size
itself, by a notification that needs a worker and a new thread. A later request of the same thread proves that the write has
returned. The median GETATTR fell from 2,333 µs to 8, and all 750 together from 2.0 s to 14 ms (one run each). Any `fstat` or
`futimens` after a write to a file that is also open for reading had that cost.

## Ten times the size

With 800 and 8,000 files, on a machine with a load of 150, `ls -lR` took 0.96 and 8.8 s and `du` 0.15 and 3.0 s (one run each). The
requests per file and their median time were the same at both sizes. `du` waited in 7% and 14% of its READDIRs, and in 3% and 7% of
its GETATTRs. Nearly all of those are leased, so that is probably the machine's load, but no idle run has shown it.

## A rename in a shared directory

On one idle machine it took 2.3, 2.7 and 2.6 times a bare commit, against a target of 1.7. It needs no validation. A trace at depth 1
shows 12 requests before the RENAME, together 0.55 ms: 20 µs or more for each of four reads of the kernel stack, and 100 µs for the
worker that inspects the target's lookup. That is half a local commit, and would be a twentieth of one between machines. The rest of
the gap is not explained. That run began before the new directory's permissions could be leased, which the benchmark now waits for.

## Against the targets on an idle machine

Commit `18c10b4`; the runs are in `docs/performance.md`. Rates are relative to MooseFS unless stated.

| Program | Target | 400 files | 4,000 files, one run |
|---|---|---|---|
| Write-back streams of 8 KiB; 1 MiB | 1.5 | 1.6; 2.3 | 3.8; 2.4 |
| `maketx`; EXR: time over the local disk's | At most 1.3 | 1.17; 0.98 | |
| `tar`; rsync; git; SQLite | 1.5 | 3.4; 1.25; 1.11; 1.23 | 1.52; 1.45; 1.22; 1.49 |
| Default stream, over release 0.1 | 2.5 | 1.8 | |
| Cold read; fragmented | 2 | 1.4; 2.1 | 2.5; 3.3 |
| `ls -lR`; `du`; imports | 1 | 0.38; 0.59; 1.2 | 0.54; 0.80; 1.4 |
| `rm -r` | 0.5 | 0.26 | 0.31 |
| Shared rename: time over a bare commit's | At most 1.7 | 2.4 | 2.5 |

Ten times the size took at most 11 times as long. The targets of `tools/benchmark.py --only file` are 1 for streams of 1 MiB, and 2 otherwise.
Its comparison of 0.1 with GlusterFS and CephFS, which was not repeated, is in `docs/performance.md` at `7f4a767`.

The large `maketx` failed its comparison, also on a local disk: it clamps alpha, and 7 pixels of the noise were out of range. The input
is now clamped. One run at 6476 x 3238 on a shared machine then passed: `maketx` took 20.0 s against 15.7 s locally, and EXR 5.2 against 3.0.

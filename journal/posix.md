# POSIX behavior across hosts

## Root squash

Mounts use `default_permissions`, so the kernel lets root do anything. The options, all by reasoning:

| Option | Problem |
|---|---|
| Only the mount checks | The host's root can use its certificate with another program, such as `rowan export`. |
| Every request carries its caller, and the servers check it | Root can claim any user, so it protects no more than the last option, and cached answers would depend on the caller. |
| The gateway checks mutations | One more round trip per write, not atomic with the change, and a retry of an applied mutation could be refused. |
| The servers allow what any user but root could do; the mount confines root to nobody | Chosen. |

The state machine checks mutations after deduplication, from records that the operation loads anyway. The gateway checks
reads with one more query, which a lease usually answers.

## Faults that the tests found

Each has a test. The first four were also run against the code before the fix, and failed there.

- **A killed creator blocked releases.** Its create applied after the cancellation, and nobody knew the inode. Looking the
  name up afterwards would miss a renamed file. The next mutation now lists the abandoned sequence, and the state machine
  finds the inode in its deduplication table.
- **A close during an outage kept its lock** for as long as the session lived. The kernel does not wait for RELEASE, so
  the mount now retries it.
- **With write-back, a lookup reported the size without the queued writes.** The kernel then truncated its page cache,
  and a mapping raised SIGBUS.
- **Two hosts that updated a shared mapping under a lock lost updates.** Lock operations now write and drop the file's
  pages. That costs a hop to a worker thread, so only files with cached pages pay it: a READ for the page cache is the
  one without a lock owner. SQLite's WAL index remains unsafe across hosts, because several hosts write different bytes
  of one page under different locks.
- **A host that had lost a lock could still write other files**, which defeats a lock file. It now changes nothing until
  it releases that lock. The price is that one idle lock holder stops a whole mount after an outage of 60 s.
- **Two hosts that renamed one name to the same target both succeeded.** The loser's kernel found the source, then the
  same inode under the target, and returned success without a request. That second lookup now gets ESTALE, and the kernel
  repeats the call. The first fix compared only consecutive lookups, and missed the case in which the kernel revalidates
  an old entry for the target in between. A file with several links cannot be told from a real pair of links.
- A user other than root could not replace the mount of a killed process.

## Mappings that programs take for shared memory

With default options, a second host could open a SQLite database in WAL mode and commit beside the first, each with its own
copy of the WAL index. Only the last option solves this; the second came later, for programs without locks
([mapping-write-back.md](mapping-write-back.md)).

| Option | Problem |
|---|---|
| Refuse shared mappings, as plain `direct_io` does | Breaks these programs on one host too, and `numpy.memmap`. |
| Keep a copy of each page, and write only the changed bytes | LMDB's mutex is a futex in the mapping, which no write-back makes atomic across hosts. |
| Recognize `-shm` and `lock.mdb` | Misses every other program. |
| One host at a time for any writable mapping | Stops hosts that fill disjoint parts of one array, which is correct. |
| One host at a time for a file that is locked and mapped for writing | The kernel does not report `mmap`, so the first page fault reads `/proc/PID/maps`. |

The other hosts' first lock conflicts, which both programs handle. A host that already had a lock can only be stopped in
its page fault.

## Locks after an outage

A lost lock stops every change on its mount, and one idle lock holder was enough after any outage of 60 s. Stopping only
the holder's process or user was rejected: `flock(1)` and job wrappers hold a lock for other processes. Instead, an expired
session's locks stay in the map, conflicting with nothing, until somebody locks that file. A returning host reclaims
them, so the mount stops only if mutual exclusion could really be broken.

## `copy_file_range` and the cached size

The kernel shortens a copy to its cached size before it sends the request, so a copy loop ended at the size of the `open`.
The handler now raises that size when the file has grown. Wrong guess: that an empty `FUSE_NOTIFY_STORE` would do it; the
kernel accepts it and changes nothing, so the mount stores the last byte and invalidates it. A call that starts at the
cached size never reaches the mount.

## Unlinking a million files

Wrong guess: that it was quadratic, because a run did not finish in 200 s. In `volume_benchmark`, unlinking and
reclaiming costs the event loop 42 µs of CPU per file among 200,000 files and 67 µs among 1,000,000, where the records no
longer fit the caches: a lookup rises from 4 to 25 µs in the same way. The profile is flat. The rest was a machine with
a load average of 50 to 170, on which the thread was always runnable and got a fifth of a core. Nothing was changed.

## The reported cases at full size

One run with `ROWAN_FULL_SIZE=1`, at a load average above 100 on 32 cores. All passed: 100 mounts raced for one
directory, and `rsync` copied 100,000 files. A growing directory of 1,000,000 entries returned its first entry after
24 ms and its last after 96 s, including 10,000 creations between the reads. The mount's memory peaked at 19 MiB.

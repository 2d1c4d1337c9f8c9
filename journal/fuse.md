# FUSE mounts and the NBD server

All times were taken on one 32-core machine with a load average of 30 to 50 from other work, before leases existed.
Request counts are exact (`strace` on `/dev/fuse`); times are only indications.

## One thread

This section and "Replies on helper threads" describe the first design; see [mount-threads.md](mount-threads.md).

A FUSE request to an idle core costs 115 µs here, so a hop between a libfuse worker and the event loop would cost as
much as the request. The session therefore reads a non-blocking `/dev/fuse` on the event loop and starts handlers only
once the device is empty, so that concurrent requests share RPC frames. libfuse's thread pool was not measured.

libfuse 3.14 cannot express `max_pages` above 256, `max_write` above 1 MiB, `FUSE_DIRECT_IO_ALLOW_MMAP`,
`FUSE_ABORT_ERROR` or `FOPEN_PARALLEL_DIRECT_WRITES`. The `writev` callback edits those replies, and the session reads
into its own buffer, because libfuse's holds only 1 MiB.

A wrong assumption: that `FUSE_CAP_PARALLEL_DIROPS` reaches the kernel. A stuck thread's wait channel, `fuse_lock_inode`,
showed that it does not, so one slow lookup blocked every other in its directory. The callback now sets that flag too.

## Who checks permissions

With zero timeouts, `default_permissions` costs a GETATTR per path component, and a GETXATTR for the ACL when the caller
is not the owner. Requests on a live mount for `x/y/f`, in directories owned by root:

| Call | Root, measured | Other user, measured | Checks in the daemon, counted by hand |
|---|---|---|---|
| stat | 7 | 10 | 4 |
| absent name | 6 | 9 | 3 |
| open, read, close | 11 | 15 | 7 |
| create, 2 writes, fsync, close, rename | 29 | 41 | 16 |

Checks in the daemon would roughly halve the requests, and were still rejected: the kernel opens FIFOs and connects to
sockets without any request, so their modes would go unenforced, and FUSE passes neither capabilities nor supplementary
groups. They were built later all the same: see [permissions.md](permissions.md).

Also rejected, by reasoning:

- Answering the GETATTR or GETXATTR from the same thread's preceding reply. It cannot be told from a later `fstat` or
  `fgetxattr`, which would then be stale.
- READDIRPLUS. With zero timeouts the kernel looks every name up again.
- `FOPEN_NOFLUSH` for readers. FLUSH is the only notice that a process's `fcntl` locks have ended. It needs no server.
- A list of recently looked-up inodes for I14. It was written and then removed: the client already reports one renewal
  interval late, which covers the time from lookup to open.

OPEN needs no server either, unless it truncates. FSYNC is answered with ENOSYS without write-back. A `direct_io` write
sends no GETXATTR for `security.capability` (measured: two writes, two requests), but then the kernel does not clear
setuid bits, so the mount asks the write's own commit to do it.

pjdfstest passes as root on a live mount: 238 files, 8,798 checks. For 0.3 it ran with default options, and with `--write-back` and 256
pages per request. The `fsx` of xfstests passed 10,000 operations of up to 1.5 MB in each of the four combinations.

## Replies on helper threads

With 16 processes, 69% of the mount's samples were in the wake-up of the caller inside `writev`, about 15 µs each. Two
helper threads now write the small replies while there are more than 16,000 per second and three requests in progress.
They poll for 50 µs, so they cost CPU only during such a burst. Three alternating runs, 16 threads, with `--kernel-cache`:

| Operations/s | One thread | With helpers |
|---|---|---|
| Warm `stat` | 29k, 23k, 28k | 60k, 49k, 56k |
| Absent name | 63k, 47k, 49k | 111k, 103k, 113k |
| Cold read of 16 KiB | 7.0k, 5.8k, 5.8k | 11.7k, 11.5k, 10.4k |
| 4 KiB direct read | 24k, 21k, 21k | 27k, 29k, 28k |

A single caller is unchanged at about 14,000 warm stats per second. FUSE over io_uring would serve a request on its
caller's core, but needs a module parameter that is off by default and a thread per core; it was not tried.

## Interrupts

The kernel sends INTERRUPT for any signal. EINTR for each would fail programs with timers during every failover, and a
restarted append or mkdir could apply twice. Ignoring them would make a process unkillable during an outage. So the
session reads the caller's pending signals from `/proc/PID/status` (`interrupt_policy.h`). It polls, because no second
INTERRUPT follows a later SIGKILL.

## Write-back

Sending each write by itself would let small sequential writes commit out of order and show holes. They merge instead,
behind the one in flight. `dd` with 4 KiB blocks: 0.5 MB/s without write-back, 100 MB/s with it. With 1 MiB blocks: 71
and 125 MB/s. One run each.

## Release mounts

OPEN and OPENDIR are answered with ENOSYS, so a warm access sends no request at all. Microseconds per call as root,
three alternating runs:

| Path | stat | absent name | open, read, close |
|---|---|---|---|
| ext4 | 1.59 to 1.67 | 1.03 to 1.18 | 3.84 to 4.34 |
| `releases/N` | 2.35 to 2.75 | 1.77 to 1.93 | 6.20 to 6.34 |
| `current`, pinned | 25 to 49 | 20 to 28 | 24 to 29 |
| `current` | 300 to 583 | 242 to 592 | 586 to 1,238 |

That is 1.4x to 1.9x of ext4 against a target of 1.5x, with no request left to remove: the rest is the kernel's own FUSE
path walk. `current` costs a round trip to a site until it has a lease.

Wrong guess: that the same holds for every user. Others took 23 µs, because the kernel never caches the ACL of a mount's
root and asked for it in every walk. It skips that check when the group bits are 0, hence the root's mode 0505: a stat
by another user then takes 1.7 to 2.2 µs, against 1.3 to 1.6 on ext4.
`ls -l` still sends one GETXATTR per file, for `security.selinux`, which the kernel never caches.

Without OPEN there are no open counts. But an open file pins its dentry and every ancestor, so a release is in use
exactly while the kernel cannot drop `releases/N`. The mount invalidates that entry for a retiring release and watches
for FORGET. This also drops the idle cache of a job that still uses the release, so it backs off to 30 s, and skips
releases that `release exec` has pinned.

Without OPENDIR the kernel caches every listing, including that of `releases`. A zero attribute timeout on it would cost
a GETATTR in every walk, so its pages are invalidated before the reply that completes each listing.

## Pinning a process tree

Only the last option was built.

| Option | Problem |
|---|---|
| Environment variable | Lost with `env -i`; `/proc/PID/environ` needs ptrace access |
| Session or process group | Lost with `setsid` |
| Mount namespace | Needs root, or a user namespace, which breaks setuid programs and shows other owners as nobody |
| cgroup | Needs delegation, and the farm's scheduler owns the hierarchy |
| Child subreaper, found by walking parent ids | Descendants lose the pin if the subreaper is killed with SIGKILL |

The walk runs only while a pin exists, and once per thread.

Two ways to lose a pin silently remained, and each let a frame mix releases. SIGKILL of `release exec` orphaned the
command's descendants: it is now two nested subreapers in different process groups, and the survivor kills the tree. And
a restarted mount knew no pins, while the job's absolute paths worked again: pins are now saved with the boot id and the
root's start time. Reasoned and rejected: carrying the release in an unused resource limit, which every descendant
inherits, because one value cannot describe pins on several mounts and PAM resets it.

The limit did become the last resort, for a SIGKILL of both supervisors. It holds only a 20-bit hash of up to three mount
points, so the mount needs no state: a process with its tag and no pinned ancestor gets ESTALE. The price is one `prlimit`
call per lookup of `current`.

## A killed mount must close its device

The kernel ends a dead daemon's requests only when `/dev/fuse` is closed, which needs every thread to have exited. A thread
that invalidates `releases/N` waits uninterruptibly for the directory's lock, which a lookup holds while it waits for the
daemon. After SIGKILL neither could end. Such calls now run on a thread with its own descriptor table and a clone of the
device, so the other threads' exit ends the requests that they had read. A lookup that had not been read yet still
blocks, until its caller gets a fatal signal.

## NBD

Negotiation and transmission are pure functions of bytes, so they are fuzzed without sockets. Each structured reply is
one chunk: hole chunks would save copying only on a local socket, and copying tools ask for BLOCK_STATUS anyway. Memory
is bounded per connection, not per server, so that a client that stops reading cannot stall the others.

Against the protocol's specification, two things were wrong. `NO_HOLE` made a hole, on the argument that redirect-on-write
reserves nothing; but stored zeros do reserve quota, and the flag is a MUST. And SIGTERM dropped the requests in flight.

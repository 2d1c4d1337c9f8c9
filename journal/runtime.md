# The runtime: event loop, disk and TLS

A node spends its CPU on wake-ups and system calls, and more than a hundred nodes must fit on one machine. The numbers
below come from microbenchmarks on a shared 32-vCPU virtual machine with ext4, under a load average of 3 to 10. Each
range covers three alternating runs unless it says otherwise. CPU is the whole process's, so for the network it is the
sum of both ends.

## Event loop

The loop now uses epoll directly ([read-path.md](read-path.md)); this section is about its first version.
One Asio `io_context` per node reported readiness. Rowan makes the system calls itself, so cancelling a task never leaves
Asio with a pointer into a destroyed coroutine frame.

| Operation | Time |
|---|---|
| Start and cancel a timer among 1,000, own indexed heap, with the clock read | 0.14 to 0.15 µs |
| The same with one `asio::steady_timer` each | 0.26 to 0.29 µs |
| `Now` (`CLOCK_BOOTTIME`) | 0.034 µs |
| `Yield` on an idle loop | 0.66 to 0.71 µs |
| The `epoll_ctl` that Asio issues for each wait | 0.35 to 0.39 µs |

- The heap gains less than expected over Asio's timers. It stays because it runs on `CLOCK_BOOTTIME` and cancels
  without a completion handler. The one system timer is rearmed only for an earlier deadline.
- Asio's `epoll_ctl` makes every wait level-triggered. So a connection waits first and then reads, which saves the read
  that would fail with `EAGAIN` and keeps one fast sender from monopolizing the loop. A loop of our own on epoll would
  save 0.4 µs per wake-up, about 2% of a round trip; it was not built.
- Asio's reactor keeps `EPOLLOUT` registered after the first wait for output, and each later `epoll_ctl` would report it
  again. The watcher registers the descriptor anew after such a wait (reasoned, not measured).
- Cached reads and sends to a fast peer complete without suspending. After 2 MiB in one event they yield.

An idle runtime with one open RocksDB store has 21 MiB resident (2.7 MiB anonymous) and 7 threads, takes 28 KiB of disk,
and used 0.16 ms of CPU in 2 s (one run).

## Disk

| 4 KiB operation | Method | Latency, µs | CPU, µs |
|---|---|---|---|
| Cached read | **`preadv2(RWF_NOWAIT)` on the loop** | 2.3 to 2.7 | 2.3 to 2.6 |
| Uncached read, depth 1 | worker thread | 322 to 371 | 150 to 158 |
| | **io_uring** | 109 to 156 | 46 to 62 |
| Uncached read, depth 64 (elapsed time per read) | 16 worker threads | 41 to 103 | 70 to 103 |
| | **io_uring** | 21 to 25 | 13 to 14 |
| Overwrite and `fdatasync` | on the loop | 387 to 522 | 118 to 131 |
| | **one job on a worker** | 725 to 962 | 256 to 306 |
| | io_uring, linked | 771 to 1,041 | 303 to 365 |
| Buffered write | on the loop | 4 to 7 | 4 to 6 |
| | **worker thread** | 157 to 307 | 90 to 127 |

- The first version used only worker threads, on the guess that io_uring would use kernel threads anyway. That is true
  of writes and syncs, and false of buffered reads. The bold io_uring rows were measured after that change, in later
  runs; a bare io_uring loop cost 12 to 14 µs at depth 64 in the earlier runs and 11 to 15 µs in the later ones.
- Synced direct writes have since moved to io_uring too (`direct-writes.md`).
- The worker path remains for large reads, short reads, errors and hosts without io_uring.
- A buffered write on the loop is 20 times cheaper, but ext4 refuses `RWF_NOWAIT` for it (`EOPNOTSUPP`), and a plain
  `pwrite` can wait for writeback. A slow disk would then stop heartbeats. Callers batch instead.
- The hop to a worker and back costs 260 to 440 µs here, because both cores have gone idle. Polling would hide it, at
  the price of CPU that the other nodes need; it was not tried.
- Linux reports a writeback error to only one of several concurrent `fdatasync` calls on a descriptor. Syncs of a file
  therefore run one at a time, share their result, and fail permanently after the first error.

## RocksDB

There is no write-ahead log: `Sync` is a flush.

**`Flush` cannot be trusted after a full disk.** On a full tmpfs, a write and a `Sync` succeeded once space had been
freed, but a copy of the files taken right afterwards lacked the write in 45 of 58 runs. In RocksDB 7.8, recovery clears
the background error but not the flag `is_db_stopped_`. From then on `Flush` skips its wait and returns the cleared
error, which is success. A Raft log could have been truncated ahead of its state. `Sync` now also waits until no
immutable memtable is left, on the same thread as writes: 0 of 60 runs lost the write. The first guess, a race with an
explicit `Resume`, was wrong, and an `ls` before the copy hid the bug in 40 of 40 runs. `Resume` is not needed: RocksDB
retries every 5 s, once a write buffer's worth of space is free.

RocksDB also treats a directory without `CURRENT` as a new store. Opening one that has tables returns `kCorrupt`.

Debian builds RocksDB with assertions. With 400,000 keys, through `WriteBehindStore` (one run):

| Operation | Time |
|---|---|
| `Put` into an overlay of up to 100,000 keys | 1.4 to 2.4 µs |
| `Get` that reaches RocksDB | 5 µs |
| `Scan` for one key | 11 µs |
| The copy at the start of `Checkpoint`, 100,000 updates | 45 ms |

The overlay is one B-tree whose entries carry a generation, and not an active and a frozen tree, so a lookup searches
once and a failed checkpoint needs no merge. Tombstones are in a separate hash table that scans never iterate, and runs
of stored keys that the overlay shadows are remembered, so that consuming a queue from its front takes linear time. The
copy blocks the loop, so owners should checkpoint every few MiB.

## TLS

OpenSSL reads and writes memory through a custom BIO. A write coalesces small buffers into 16 KiB records and sends
256 KiB per system call; a read receives up to 256 KiB. These buffers belong to the loop, and a connection keeps one only
while its socket is full. `asio::ssl` makes one system call per record and holds its buffers for the connection's
lifetime; it was not measured.

| Exchange on loopback | Elapsed, µs | CPU of both ends, µs |
|---|---|---|
| 64 B request and 4 KiB reply, same core | 33 to 35 | 33 to 35 |
| The same, on two otherwise idle cores | 176 to 329 | 127 to 215 |
| Stream of messages with 32 replies of 4 KiB | 135 to 161 | 245 to 270 |
| Stream of 1 MiB messages (0.94 to 0.99 GB/s) | 1,059 to 1,118 | 1,855 to 1,903 |
| Connect and handshake, host's default key exchange (P-384) | 10,800 to 11,500 | 10,300 to 10,800 |
| The same with **X25519** | 3,050 to 3,620 | 2,890 to 3,280 |

AES-128-GCM at 2 GB/s per core accounts for 1,050 µs of a 1 MiB message. An idle connection takes 19 KiB at each end.

- The key exchange groups are set in code, like the cipher suite. This host's OpenSSL configuration prefers P-384.
- In TLS 1.3 the client's handshake ends before the server has verified the client. The server sends one byte after
  verification, so that a refused certificate fails `Connect` with the reason. It costs one round trip.
- OpenSSL 3.0 never changes a traffic key by itself. A connection does so after every GiB.
- `SSL_want_read` stays true after some fatal errors, which made a plaintext client hang the handshake. Only
  `SSL_get_error` tells the two cases apart.

XXH3 of 4 KiB takes 0.40 µs through the library's default entry point (SSE2), and 0.10 µs through its run-time dispatcher.

## Why the compiler is clang 19

Debian 12's g++ 12.2 destroys an aggregate temporary twice when it is an argument in a `co_await` expression:

```cpp
struct Request { std::string name; };
Task<int> Call(Request request);
Task<> Send(std::string name) { co_await Call(Request{name}); }
```

With a 100-byte name, AddressSanitizer reports a double free under g++ and nothing under clang 19. Nearly every RPC has
this shape, so the build refuses g++ before version 13.

# RPC: framing, liveness and overload

## Problem

Every read and write crosses this layer at least once. It has to cost about 1 µs per batched call, say exactly whether a
failed request may have run, notice a paused server within a few hundred milliseconds, and stay bounded under overload.

## Measurements

`rpc_benchmark PORT CONCURRENCY RESPONSE_BYTES SECONDS`: one client thread, one server thread, one connection, TLS 1.3 on
loopback. AMD EPYC virtual machine, shared with compilers (load 5 to 12), so differences below 15% are noise. Each cell is
the range of three runs. CPU time includes the codec, TLS and the kernel.

| Calls in flight, response | Threads | Calls/s | Client CPU per call | Server CPU per call |
|---|---|---|---|---|
| 256, 16 B | on one core | 875k-1,167k | 0.48-0.65 µs | 0.39-0.50 µs |
| 256, 16 B | unpinned | 451k-464k | 1.00-1.02 µs | 0.82-0.83 µs |
| 256, 4 KiB | unpinned | 185k-222k | 3.9-4.2 µs | 4.1-4.5 µs |
| 1, 16 B | on one core | 27.6k-30.2k | 17-18 µs | 17-18 µs |
| 1, 16 B | unpinned | 3.7k-5.8k | 68-95 µs | 62-93 µs |

Waking an idle virtual CPU costs far more than the call: the unpinned single call spends 73% of its samples in the kernel,
half of all samples in the wake-up and the context switch. With 4 KiB responses libcrypto takes 41% and the kernel 32%
(profiles taken with glibc's allocator).

### The allocator (kept: jemalloc)

The first profile showed malloc and free at 17% for small calls, and page faults for large ones: glibc trims its heap
when a receive chunk is freed, and the next chunk faults the pages in again. Client CPU per call, same binary:

| Allocator | 16 B | 4 KiB | 1 MiB, 16 in flight |
|---|---|---|---|
| glibc | 1.17-1.26 µs | 5.2-5.8 µs | 1.63-1.65 ms |
| glibc, trim and mmap thresholds raised | 1.12-1.23 µs | 4.0-4.4 µs | 0.82-1.03 ms |
| mimalloc | 0.97-1.17 µs | 4.0-4.2 µs | 0.80-0.98 ms |
| jemalloc | 1.00-1.12 µs | 3.7-4.3 µs | 0.72-1.06 ms |

Throughput at 1 MiB went from 576-598 to 888-1,250 calls/s. jemalloc and mimalloc are equal here; jemalloc is the one that
RocksDB is developed with. A pool of receive chunks or coroutine frames was not built, since it would repeat the allocator.

### Tried without gain

- `absl::InlinedVector` in `BufferList`, to save one allocation per message: 0.57-0.69 µs against 0.48-0.65 µs on one core.
  The guess that this allocation mattered was wrong. Not kept.
- Writing without `Runtime::Yield`: a single call costs 15-17 µs against 17-18 µs on one core, but 4 KiB calls share a
  write 34 at a time instead of 57. The yield stays. Its main purpose, merging requests that arrive on many connections
  into one write, is outside this benchmark and was not measured.

## Decisions (reasoned and tested in simulation, not benchmarked against alternatives)

**Unsent requests stay in a queue of their own.** Encoding a call into the output at once is simpler, but then a call
that times out while the connection opens may still be sent later, and must report `kOutcomeUnknown`. With the queue it
is removed and reports `kUnavailable`. For the same reason the client waits for the server's preamble, at the cost of
one round trip per connection: a wrong wire version or a rejected certificate is then a definite failure.

**One deadline timer per address.** Calls sit in an intrusive tree by deadline, and the timer is moved only to an earlier
time. A call makes no system call and allocates no timer.

**Silence is counted in 20 ms timer ticks, not read from the clock.** A process that was itself paused would otherwise
blame every server when its timers run before its reads. A ping goes out after 100 ms without input, and the connection is
closed 3 s later, so that recovery from a long partition does not wait for TCP's retransmission backoff. A server that
has stopped reading, or is inside a long frame, cannot see pings; it sends unsolicited pongs, or backpressure would look
like a pause and cause reconnection storms.

**Admission uses a dynamic threshold.** A connection may have as much in progress as remains free in its budget, so N busy
connections get 1/(N+1) each and a newcomer always finds room. A FIFO semaphore was rejected because long polls hold its
permits indefinitely, and fixed shares because the number of connections ranges from 2 to thousands. Clients and servers
have separate budgets. A request that waits 1 s gets `kUnavailable`, so long polls cannot block their connection forever.

**Handshakes are evicted only after 1 s.** Refusing at the bound lets silent sockets lock everyone out; evicting at once
lets a burst of real clients evict each other.

`admission.md` and `bulk-lanes.md` describe what was later built on this.

# Several cores for gateways, sites and stores

## Problem

A site serves 160 hosts with one thread, and under the peak load the gateways' threads are the first to saturate. More
processes per machine would split the payload cache, and multiply the nodes that an operator manages. But the one thread also
had merits to keep: no locks in protocol code, a deterministic simulator, large batches, and 5 MiB per idle node.

## Decisions

Unless a number is given, the alternatives were reasoned about and not built.

**Loops that own their objects, not a pool of threads.** Every component relies on state changing only at a `co_await`. A call to
another loop is a posted function and a posted answer, so the simulator runs it unchanged. Cancellation is posted too, so the
function must own its arguments. Metrics stay plain integers per loop and are summed on request; atomics would have put shared
cache lines on every request's path.

**The workers of a gateway share its generation.** The plan was one attachment per node and worker. Three cases spoke against it:

- A client names a generation in each write, and keeps it across reconnections. After a move, its writes would name another
  worker's generation, which is current, so they could be neither refused as fenced nor stored under the wrong watermark.
- It needs a new log entry and record, so a cluster could not use workers before its upgrade is confirmed.
- Each worker's silence would fence part of a gateway, and a leader would track several times as many attachments.

The shared state is a counter and the set of open sequence numbers, under a mutex that is taken per object and per commit batch,
not per request. Each worker still sends its own commits. `gateway fence` covers all workers without any change.

**Leases are per worker.** A moved client finds that the new worker does not know it, exactly as after a gateway's restart, so no
new safety argument is needed. It loses its cached answers, and a write to one of them can wait up to 0.8 s once.

**Clients move by reconnecting.** Connections last for days, so choosing a worker at accept time cannot follow the load. Moving a
live connection would have meant forwarding the replies in progress, for each of a link's connections. Asking the client to open a
new link and drain the old one costs a handshake. Hosts of release 0.1 cannot be asked, and stay where they were accepted.

**A worker is added only when one uses 90% of a core for half a second.** The measure is the thread's CPU time without polling.
With wall time, an overloaded machine would make every node start more threads. The count doubles, because a saturated worker
does not show its clients' demand. One busy client starts no worker, since it could not be divided.

**The payload cache is shared, in up to 8 partitions with a mutex each.** A cache per worker would hold each hot block several
times, and fetch it several times in a cold wave. A run that is being fetched is in the shared cache, and waiters on other loops
are woken by a post. The benchmark exposed that 4 KiB reads leave 256 runs per MiB, whose lookups and reference counts were a
fifth of a site's time in later 1 MiB reads. A long read now replaces them with one run.

**A site's maps and a store's log stay on the main loop.** Their caches and indexes are not thread-safe, and partitioning a log
would change its format. A site's workers cache maps, so a cached read never reaches the main loop, and send their lookups there
in one batch per turn. A store's workers only take over sockets and TLS; checksums and disk submission remain on one core.
Forwarding a short request is estimated to cost about what that saves, so only bulk traffic makes a store add workers.

**A topology is acknowledged only after every loop has it.** Otherwise the catalog could report a grant as removed while a worker
still honoured it.

## Measurements

One gateway or site with cached data scales 4.6x to 5.6x for 4 KiB reads with 4 workers, and 3.0x to 4.0x for 1 MiB. More than 4x
is probably due to each worker having a quarter of the connections and requests in its CPU cache.

The wrong guess was that a gateway at 90% of a core always gains from a second worker. The peak load has 16 nodes and the load
generator on one 32-core machine. Alternating runs of 3 s:

| | Release 0.1 | One worker | Up to 8 workers; each gateway started a second |
|---|---|---|---|
| Reads/s | 381k, 412k, 381k | 337k, 286k, 329k | 292k, 252k |
| Server CPU per operation, µs | 34.5, 32.5, 35.1 | 39.6, 44.0, 40.4 | 54.8, 59.6 |
| Of that in gateways | 18.4, 17.1, 18.7 | 21.1, 23.9, 21.6 | 33.0, 35.4 |

Every role's cost per operation rose, the generator's too. That fits smaller batches to the one leader and the stores, and
threads that share physical cores; the two were not separated. So with under 4 cores per node, only bulk traffic now adds
workers, which an NBD stream needs. A gateway that has its own machine and waits for a saturated leader may still add workers
that gain nothing. Undoing a growth that raised no throughput would cover that, and was not built.

## Idle nodes

178 nodes on one busy machine, one run each. Memory is the proportional set size. The new build also has all other changes of
release 0.2.

| | Release 0.1 | With workers |
|---|---|---|
| All nodes, MiB | 1,082 | 1,140 |
| Gateway, site, store: MiB | 4.7, 7.1, 8.5 | 5.0, 7.5, 9.1 |
| The same: % of a core | 0.11, 0.36, 0.15 | 0.20, 0.56, 0.29 |

No worker thread starts. That build measured the load four times per second, and wake-ups are most of an idle node's CPU time, so an idle node now
measures once per second.

A trace of an idle gateway then showed five wake-ups per heartbeat, of which two were needed. The others were a sleep that bounded
the heartbeat rate, checks of calls that had long been answered, and the system timer of cancelled timeouts. Its heap held the
parser of all commands, and what the allocator had cached during the start, which jemalloc returns only while a thread allocates.

The first attempt to purge made a gateway larger, 5.3 MiB of anonymous memory against 4.6: the first `mallctl` allocates statistics,
apparently for each of the 128 possible arenas. There are now 8.

| 19 nodes on a busy machine, both builds at once | Gateway | Site | Store | Meta server |
|---|---|---|---|---|
| Anonymous memory, MiB: 0.1, and now | 4.4, 4.5 | 6.8, 6.5 | 7.8, 6.7 | 17.6, 18.1 |
| Wake-ups per second | 12, 9 | 42, 41 | 18, 15 | 168, 259 |
| % of a core | 0.12, 0.12 | 0.40, 0.45 | 0.18, 0.19 | 1.9, 2.7 |

A meta server's four groups each have a loop with its own Raft ticks, messages and pings, which one loop shared before. Rarer pings
would save about a quarter of that, but delay the replacement of a dead connection.

## Crowded sites

A site with 32 or more sessions uses all its workers, and keeps the sessions off its main loop until the others are busy.
[cache-groups.md](cache-groups.md) has the profile that led to that.

With half of the cores as the limit, a site with up to 5 cores never had the three loops that this needs. On 3 cores its one loop was 77% busy while the machine was
30% idle (`farm-wave.md`). A site now gets up to three loops whatever that limit is. The page faults in that loop, 13%, are the first fill of its cache, and now spread over the workers.

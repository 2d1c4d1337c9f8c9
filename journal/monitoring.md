# Metrics and the status page

The options were reasoned about; none was timed against another.

- **HTTP.** cpp-httplib and prometheus-cpp's exposer both serve from their own threads, but all of a node's state belongs
  to its event loop. They would need a queue into the loop, and several threads in each of 1,000 nodes on a test machine.
  Boost.Beast's parser is already a dependency, and runs on the loop. `/health` then also proves that the loop runs.
- **Counters.** prometheus-cpp's registry uses atomics and a mutex per histogram. Counters are plain integers, and the
  library only serializes them, which gives label escaping. A metered request costs a coroutine frame, two clock reads,
  two hash lookups and a few additions. That cost has not been measured.
- **Volumes and clients are not Prometheus labels.** 6,000 clients on 120 gateways would make too many series. `rowan top`
  fetches cumulative counters by RPC and subtracts, so servers keep no windows and any number of viewers agree.
- **The page is a separate command,** not part of a meta server: it must keep working when the catalog does not, and its
  polling must not run on a leader's loop.

## Found by following the runbooks

- `rowan status` reported room for 37 GiB while every write failed: free space was the sum divided by 3, and one new
  store was far larger than the rest. It now counts at most one copy per failure domain.
- `rowan status` did not show a fenced gateway, a repair in progress, a meta server's full disk or a site that could not stage.
- The corruption counter was created at its first increment, so `increase()` would have missed the first damaged object.

## A page that said "Healthy" during five kinds of trouble

Only `rowan status` asked the shards, and only about unfinished files. Options, all reasoned:

| Option | Verdict |
|---|---|
| The dashboard derives findings from its own samples | Two implementations of each rule, and `status` would lack them. |
| Shards put findings in their heartbeats | Every shard would read every volume's marks twice per second, with nobody looking. |
| The catalog caches the findings | A new leader has an empty cache, so the page would flash "Healthy". |
| The catalog asks the shards on request; the dashboard requests that every 5 s and repeats the result in between | Kept. |

All five are notices, because `status --check` gates each step of a rolling upgrade, and a show at its quota must not stop
that. A dead mirror is reported in the source's cluster too, from the age of its oldest hidden snapshot: that is the page
which people watch. "Overdue" by the clock alone missed the failure that had really occurred, a snapshot that was attempted
and refused, because the attempt advances the schedule. So the shard also looks up the newest snapshot by its name.

## The false outage

A new leader of the catalog has no heartbeats, so its first answer had no capacity, no shard leaders and no reporting node.
Holding the old sample silently would say "Healthy" for the first 10 s of a real outage, so that interval has its own title.

## "Still used by"

A host reported a release for as long as the kernel cached its directory, which is the right condition for retirement.

| Option | Verdict |
|---|---|
| Count OPEN and RELEASE requests | Reasoned: a release mount disables them, which is most of its speed for cached files. |
| Invalidate an older release's entry, as for a retiring one, and see whether the kernel forgets it | Reasoned: it evicts the cached pages of unchanged files just before the next wave needs them. |
| Search `/proc` for descriptors, mappings and working directories | Kept, for display only. It pauses for 500 times its CPU time, at most 30 s, and runs only while an older release is cached. |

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

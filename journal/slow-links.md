# Slow links

## The problem

A host queued up to 128 MiB of writes, and 16 MiB of read-ahead per stream, under fixed timeouts: 10 s for an attempt, 0.7 s of
silence, 5 s for a write lease. On a slow link, healthy calls timed out, and their retries queued behind the abandoned bytes.

## Options

Only the last was built. The others were rejected by reasoning, without measurements.

| Option | Verdict |
|---|---|
| Longer timeouts | Slows every failover. A 4 MiB call takes 17 s at 2 Mbit/s. |
| Timeouts from the measured rate | The first transfer has no rate, and an overloaded or electing server looks like a slow link. |
| The kernel's `TCP_INFO` | A receiver has few round-trip samples, and the simulator would need a model of them. |
| No direct path under any congestion | Hosts that saturate their gateways would stay on them. It is skipped only below 2 MiB/s. |
| Slow frames extend timeouts, and a measured window bounds queues | Chosen. A server's delay before it answers produces no slow frame. |

A server reports an upload's progress in the call id of its heartbeats, which 0.2 hosts ignore. A 0.2 gateway reports none, so
uploads to it have the window but the old timeouts.

## Measurements

`harness.long_link` with an MTU of 1400 and a queue that drops packets; 150 ms; one run each, on a busy machine. The data is
4 MiB at 2 Mbit/s (CUBIC, 0.2 s of queue) and 40 MiB at 20 Mbit/s (BBR, 0.1 s), so the link needs 17 s.

| | 0.2 at 2 Mbit/s | Now | 0.2 at 20 Mbit/s | Now |
|---|---|---|---|---|
| Four readers | 183 s | 19 s | 82 s | 23 s |
| Writes of 1 MiB | 19 s | 20 s | 30 s | 27 s |
| Export | 67 s | 22 s | 32 s | 23 s |
| Import | Failed after 70 s | 24 s | 39 s | 27 s |
| NBD, all writes at once | 38 s | 21 s | 46 s | 24 s |

With `--write-back` at 2 Mbit/s, 0.2 failed with EIO after 65 s. The new timeouts and heartbeats alone kept the lease, but the
recall took 19 s, so the buffers follow the window too. It now takes 1.4 s, and 0.8 s at 20 Mbit/s (0.2: 7.3 s).

## What failed

- Short read-ahead fetches only after congestion was seen: the first four fetches of 1 MiB made one read of 128 KiB take 18 s
  at 2 Mbit/s. With short fetches until the link has proved fast, the longest took 7.5 s (that run used BBR).
- Limiting the buffers' memory instead of their payload: a piece of 256 KiB occupies 1 MiB, so the window never grew. 40 MiB
  at 20 Mbit/s took 56 s, against 37 s with 0.2 and 25 s now.
- Writers at 10 to 50 Mbit/s still try the direct path, and mostly reach 53 to 63% of the link's rate, against 84% at 2 Mbit/s.
  So `--no-direct-path` remains the advice.

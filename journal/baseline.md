# The baseline

Later versions are measured against the tag `baseline`, commit `13de0e5f24b7d2febaa9a4e5722cdfe4d9a3b154`. It is the first
commit on which `make demo` ran the render wave through real mounts. Every read in it is validated with a quorum: it has no
leases, so that their gain could be measured alone.

## Figures

`tools/benchmark.py` on an otherwise idle 32-core VM with one disk, three runs, alternating with `a400850`, which adds leases.

| Render wave | `baseline` | With leases |
|---|---|---|
| Tasks/s | 36.6, 52.7, 50.9 | 60.2, 68.2, 58.4 |
| Cold start p99, ms | 430, 403, 388 | 97, 107, 219 |
| Machine CPU per task, ms | 250, 183, 188 | 154, 140, 157 |

| Peak load at `baseline` | |
|---|---|
| Closed loop, reads/s, with a tenth as many writes | 128k, 124k, 121k |
| Server CPU per operation | 50 µs |
| Open loop at 70% of that, read p50 / p99 | 5.6 / 39 ms |

The peak load ran on the default cluster of three gateways. The benchmark now sizes its cluster by the core count, so
[the performance page](../docs/performance.md) has a higher figure for the same commit.

## Do not deploy it

The tag has a defect that was found and fixed later: a restarted gateway could acknowledge its first write with no
payload. No benchmark restarts a gateway, so the figures stand.

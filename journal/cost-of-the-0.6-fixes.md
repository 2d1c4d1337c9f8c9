# What the correctness fixes of 0.6 cost

The question was whether the fixes slowed the main job or synced writes. Release 0.5 (0c234703) and aa28a92c ran alternately, three times each after a warm-up, on 32 AMD EPYC vCPUs with 125 GiB and ext4:

```sh
export ROWAN_ALLOW_UNCOMMITTED=1
tools/benchmark.py --only render --duration 8
tools/benchmark.py --only file --duration 3 --file-scale 0.25
```

| Per second | 0.5 | aa28a92c | Ratio of the medians |
|---|---|---|---|
| Verified tasks | 57.8, 120.9, 125.4 | 88.9, 126.0, 122.6 | 1.01 |
| 4 KiB write and `fsync` | 323, 728, 694 | 434, 579, 783 | 0.83 |
| Creation and `fsync`, 1 thread | 220, 345, 342 | 184, 323, 331 | 0.94 |
| Creation and `fsync`, 16 threads | 418, 609, 612 | 218, 562, 584 | 0.92 |

No answer was wrong. The hypervisor took 7.4 cores during 0.5's first wave. Each new median lies within 0.5's range, so these runs neither show nor exclude a cost; the synced writes need longer ones.

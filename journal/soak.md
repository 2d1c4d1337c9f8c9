# Soak runs

The [soak test](../docs/soak.md) is written from the documentation. The direct path, permission leases, `mount --all`,
`.snapshots` and `volume revert` were newer than its workloads, so it got `frames`, `reverts`, two more counters and the
fault `cut_direct_path`. All runs shared a busy machine with 32 cores.

## Can it fail?

The first two changes were in one binary. Both runs had only the fault `cut_direct_path`.

| Change to the product | Result |
|---|---|
| Every GETATTR of a directory counts as a permission check | 1,002 violations in `counters` and `directories`, in 45 s |
| A revert revokes no lease | 75 violations in `reverts`, in 45 s |
| A gateway commits an upload without the stores' acknowledgements | 8 unexpected EIO in `counters`, and `status` reports a lost object. `frames` saw none, and the run ended before its final reads. |
| Version 0.1, with the ten earlier workloads | 920 violations in five workloads in one minute: it has no write leases, and releases the files of killed writers |

A mount exports no metrics, so the use of the direct path was read from `ss -ti` in the hosts' namespaces. Within the first
two minutes of seed 108, the open connections to stores had sent 162 MiB and received 199 MiB; those to gateways 39 and 292 MiB.

## Runs

The background load was 500 to 3,000 operations per second. Seeds from 106 on have the new workloads.

| Commit | Seed | Faults drawn from | Minutes | Recorded calls | Faults | Result |
|---|---|---|---|---|---|---|
| `0404d7b` | 1 | 23 of the 34 kinds | 6 | 270,991 | 12 | **Failed**, 1 |
| `577eca2` | 1 | The same | 5 | 436,929 | 25 | Passed |
| `0404d7b` | 4 | All but misrouting | 8 | 556,794 | 35 | Passed |
| `32f0373` | 5 | Mounts, partitions, moves, kills and power | 8 | 661,275 | 53 | Passed |
| `577eca2` | 6 | All | 12 | 1,145,287 | 74 | Passed |
| `e055465` | 7 | All | 13 | 1,015,108 | 30 | **Failed**, 2 |
| `e055465` | 8 | Disks, links, mounts and combined | 13 | 993,429 | 70 | Passed |
| `e6b9cce` | 9 | All | 10 | 822,486 | 46 | Passed |
| A development build with the direct path | 101 | All | 6 | 452,124 | 19 | Passed |
| `62f1de6`, at `-O1` | 106 | All | 8 | 775,754 | 50 | Passed |
| `4268d13` | 107 | Disks, links, mounts and combined | 7 | 432,518 | 21 | Passed |
| `647be9d` | 108 | All | 10 | 856,564 | 34 | Passed |
| `c60f33f` | 201 | All | 8 | 959,327 | 25 | **Failed**, 3 |
| `ee56dde` | 201 | All | 8 | 692,940 | 35 | **Failed**, 4 |
| `4ad391a` | 202 | Slow sites, mounts, partitions, moves, power and combined | 5 | 554,454 | 20 | Passed |
| `13461f1`, twice | 203 | All | 5 each | 1,052,797 and 1,104,617 | 37 in the first | **Failed**, 5 |
| `4a18617` | 203 | All | 10 | 1,039,331 | 47 | **Failed**, 6 |
| The mount's rework, before it became `c78a868` | 301 | All | 7 | 896,490 | 43 | Passed |
| `c78a868` | 302 | All | 8 | 781,482 | 41 | Passed |
| `3effbe5` | 303 | All | 7 | 700,757 | 36 | Passed |
| `f39f584` | 304 | All | 10 | 846,133 | 33 | Passed |
| `53b182f` | 305 | All | 3 | 360,878 | 23 | Passed |

1. A shard evicted its busy sessions from its cache and stayed overloaded, so one write timed out. `85a55d7` fixed that.
2. `rowan gc` repeated compaction until a pass moved nothing, which took up to 4 minutes under steady overwrites.
   `c02b283` bounds it. With seed 108 it still took about 80 s, at a load average near 200.
3. The workload's 13 deleted snapshots filled the stores; it now keeps 5. Writes then got EIO instead of ENOSPC, which `b497867` fixed.
4. The new audit check ignored that a buffered `chmod` is recorded at its commit. The workload now calls `fsync`.
5. Compaction stalled and the stores filled with 300 MiB live ([shard-compaction.md](shard-compaction.md)). `4a18617` fixed that.
6. One `EEXIST`, also seen once in 5. The workload was wrong. With all disks frozen, lookups succeed and commits wait. So a create times out,
   the retry's `unlink` finds no name and commits nothing, and the first create applies before the second. A loop of these calls with
   `--io-timeout 1` gave 60 of them in 12 stalls; each attempt had its own mode, and the file had that of the first failed one. The workload now
   accepts one `EEXIST` after a create that has failed with `EIO`, and no other.

## Checks that are not in the repository

- The soak with 13 stores that grow to 17, 400 cold files, and a repeated `rowan mirror` to a second cluster whose nodes are
  killed too: 6 minutes on the development build and 3 on `647be9d`. The 960,746 calls had no violation, and each of 146 reads
  of the mirror equalled a version of its source. At the end the stores were evenly filled, the cold files intact, and the mirrors
  equal to their sources.
- The same random calls of four users on ext4 and on six mounts with different options, with modes, ACLs, sticky directories,
  reverts and `.snapshots`, without faults: about 35,000 calls in six seeds, one of them on `647be9d`. No result differed.
- For the compaction of snapshots: random overwrites, clones and truncations of four files, with snapshots, reverts, releases and a mirror, while
  nodes are killed or wiped and the volume moves. Three runs of about 4 minutes, one across an upgrade from `375f99c` and the last on `3effbe5`.
  All 105 snapshots, 41 mirror rounds and 53,545 reads equalled the model, and no object remained after everything was deleted.
- For the lease on a directory's names, on `d28a213`: 2,388 lookups after another host's change, through 19 faults. None was stale.
- Two hosts that take turns with `RWF_APPEND`, beside loops of `fstat`. That lost appends ([page-cache.md](page-cache.md)); on `ed64885`, none of 9,800.
- On `f39f584`, with and without `--write-back`: pjdfstest's 8,798 checks, and 15,000 operations of `fsx`.
- Prometheus 2.42 with the documented configuration evaluated all 20 rules of `alerts.yml`. With each `for` shortened to 2 s, the 8 whose
  conditions were provoked fired.

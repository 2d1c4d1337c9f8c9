# The audit trail

## The problem

A studio's administrator could not tell who had deleted a file. Nothing recorded changes to files, a removal did not carry
its user, and a shard's line for an administrative request had a volume id and no result. The requirement: every committed
removal, rename, truncation and change of permission exactly once, bounded in time and size, for under 3% of the wave.

The options below were compared by reasoning. Only the chosen ones were built.

## Where the records live

| Option | Verdict |
|---|---|
| The gateway logs each reply | A lost reply gives no line or two, and a gateway knows no paths. |
| The leader logs when it applies | A failover loses or repeats lines, and the trail is spread over machines. |
| A reader of the Raft log | The log is compacted, and has neither results nor paths. |
| A table of the volume, written by the operation | Chosen. Deduplication (I4), replication and moves needed no new code. |

The records are keyed by a counter, and are not versioned. A revert therefore cannot erase them.

## Who

- The gateway puts the certificate's name into each audited mutation. Storing it once in the session would be smaller, but
  mounts keep their sessions through the upgrade, and those have only a hash of the name.
- The user is a field of the operation, not of the mutation, because a buffered change outlives the request that made it and
  may apply inside a later mutation.
- Write-back merged successive `chmod` calls into one change, which would hide a mode that programs had seen. A change that would replace a
  buffered value, or that has another caller, now flushes instead. A `chown` followed by a `chmod` still shares one commit.

## Paths

The path is built when the operation applies. Inode numbers resolved at listing time would be cheaper to write, but after
`rm -r` their directories are gone. `TouchRecords` loads the ancestors ahead of the entry. An inode knows only its last link,
so a `chmod` of a file with hard links may show another of its names.

Operations that change nothing have no record. An import sets mode and owner of every directory that it creates, and would
otherwise push real evidence out of the trail.

## Limits

Dropping the oldest record at each append needs that record's size and time, which is a disk read on the shard's loop.
Instead the header lists segments of up to 2 MiB or one day, with their sizes and times. Dropping one changes only the header,
and `ReclaimRecords` deletes its keys without reading them. The same list lets `--since` skip to its start. An idle volume has no
entry that could drop records, so the leader proposes `ExpireAuditRecords`, checking every 5 minutes.

The limits are constants, because replicas must agree on them. A setting would need its own log entry.

## Measurements

`TMPDIR=/dev/shm tools/benchmark.py --only render --duration 12 --max-tasks 5000`, alternating on an otherwise idle machine with 32 cores.
Each frame is renamed and later removed, and so adds two records.

| Tasks/s | Runs | Median | CPU per task, median |
|---|---|---|---|
| Before, `ced5ff2` | 143.3 (the machine's first run), 193.7, 198.2, 190.5, 196.1, 199.0, 194.2 | 194.2 | 109 ms |
| With the trail, `0ee8d72` | 183.7, 198.2, 191.2, 191.8, 193.1, 202.2, 196.1 | 193.1 | 108 ms |

The medians differ by 0.6%, which is within the variation. The cost for a workload of only renames or removals was not measured.

The listing's times are in `docs/audit.md`. `--path` scans the whole trail on the leader, 2,048 records per request. That takes
0.5 s for a million, so an index by path, which would double the writes, was not built.

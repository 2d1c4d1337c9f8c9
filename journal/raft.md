# Raft: core, log and snapshots

## Problem

The catalog and every shard need a replicated log. The one packaged C library (canonical/raft 0.15) can overwrite
committed entries, has no ReadIndex and sends a snapshot as one buffer, so Rowan has its own. Each defect that library
later fixed is a test here, named by its pull request (`tests/unit/raft/known_defects_test.cc`). Restart recovery has its
own entry, [disk-rollback.md](disk-rollback.md).

## Decisions

The alternatives in this table were reasoned about, not built. Only the chosen design was measured.

| Choice | Rejected alternative | Reason |
|---|---|---|
| The core does no I/O; `GroupRunner` connects it to the disk and the network | Coroutines inside the protocol | A test can hold back one write or one message. |
| Timeouts count ticks (50 ms), and a late tick counts once | Deadlines on the clock | After a stall of its own event loop, a follower would campaign before it had read the pending heartbeats. |
| Election timeout of 500 to 750 ms; of two pre-candidates, one yields | 500 to 1,000 ms | A split vote would use up the 2 s stall limit. |
| Term, vote, disk id and log base are repeated in each log record | A separate metadata file | One sync per vote, and no file whose loss makes the others unusable. It costs about 150 bytes per record, which is padded to 512 anyway. |
| Segments are renamed and overwritten; a new file grows by 256 KiB of zeros | Appending, or `fallocate` | A 4 KiB write and `fdatasync` took 180 µs when overwriting and 375 to 430 µs otherwise, in the measurements that preceded the design. |
| All entries after the base stay in memory (at most 256 MiB) | Reading old entries from disk | The core needs no asynchronous read. See the limits below. |
| The snapshot is the state store itself, scanned into a new store | Copying RocksDB's files | It works through `KeyValueStore`, so the simulator runs the same code. |
| Any storage error except a full disk reopens the member | A remedy per error | Restart recovery already assumes that the disk lost data. |
| A corrupt log is cut at the damage and treated as a rollback. A corrupt store is replaced by a snapshot. The member keeps its identity | Wiping the member | It still votes, so two corrupt stores of three are rebuilt from the third. The corrupt store is deleted only after its replacement is durable. |
| On a full disk, delete a 16 MiB reserve file and retry the write, in the same role | Stepping down | All members fill together. A new leader could not commit its no-op, so reads would stop too. |

## Measurements

Three processes with one group, on one shared 32-vCPU machine with a load average of 12; loopback TLS, one ext4 disk, default
options, 100-byte commands, and a state machine that does almost nothing. The callers run inside the leader. The
program was a one-off and is not in the repository. Three runs of 2 s each:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commits/s, 1 caller | 265 | 578 | 781 |
| Commits/s, 256 callers | 68,344 | 114,803 | 115,706 |
| ReadIndex/s, 1 caller | 2,871 | 5,404 | 4,588 |
| ReadIndex/s, 256 callers | 913,925 | 1,214,019 | 738,836 |
| Idle CPU of all three processes, cores | 0.064 | 0.047 | 0.044 |

These runs had one election, the first. With one caller, a profile is dominated by context switches and the disk driver;
no function of the Raft layer is among the top 20.

| Time until the next commit | Seconds |
|---|---|
| First start | 0.08 |
| Leader killed, 5 runs | 0.54 to 0.67 |
| Leader paused, 5 runs | 0.52 to 0.73 |
| All three killed and restarted, 4 runs | 0.63 to 0.70 |

## Testing

`random_fault_test.cc` runs groups of 3 and 5 voters through kills, power loss, pauses, one-way partitions, slow, failing
and full disks, membership changes, and wiped, rolled-back or corrupt disks on a minority.

It found one defect, at seeds 715, 1874 and 2563 with 3 voters. A leader without a store handed over only to a voter that
was to remain a member. When those needed a snapshot, which that leader cannot send, the group stalled forever. It now
hands over to any voter that is caught up. After the fix, 6,000 seeds with 3 voters and 3,000 with 5 passed, as did
240 and 120 seeds and all other Raft tests under ASan.

Each safeguard was then removed in turn. The random test ran at most 200 seeds with 3 voters.

| Removed | Named test fails | Random test fails at seed |
|---|---|---|
| Quorum round of a read | no | 1 |
| Sync of the log | yes | 5 |
| Sync of a checkpoint | yes | 2 |
| Record checksum | yes | 4 |
| Disk id of a voter | yes | 10 |
| Ignoring a recovering member's acknowledgements | yes | 14 |
| Witness record as a floor | yes | 46 |
| Floor on a recovering member's vote | yes | none |
| Current term for a commit | yes | none |
| Durable vote | yes | none |
| Restart epoch, for acknowledgements and for votes | yes, both | none |

So random faults alone would have missed the races that need an exact order of messages.

## Limits

- One snapshot chunk (1 MiB) is in flight at a time.
- Corruption of a store is found when the record is read, and corruption of a log at the next start. Nothing scrubs them.
- A node that has been removed from a group keeps the group's files.

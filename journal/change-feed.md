# The change feed

## Problem

A pipeline could learn of new frames only by polling `snapshot diff`, which needs two snapshots and shows a renamed directory as hundreds of lines.
The feed must be complete or say that it is not, and the leader's apply is the farm's bottleneck.

The options were reasoned about, and only the bold ones were built.

| Question | Option | Result |
|---|---|---|
| Where | Further actions in the [audit trail](audit-trail.md) | Creations and closes would push removals out of it, and every volume would pay. |
| | The leader's memory | Every failover would be a gap. |
| | **A table of its own, with the trail's segments and limits** | Deduplication, replication, moves and expiry needed no new code. |
| When | Always | Two more rows and walks to the root for each file of a render wave. |
| | A setting | A reader with only a grant could not start it, and nobody would turn it off. |
| | **For 7 days after a reader's mutation** | Otherwise an operation pays one comparison. |
| A transaction | Move its events during the merge, like its audit records | They would be readable before the files, and out of order. |
| | One event for the directory | An asset's files are what the pipeline waits for. |
| | **Reserve their indexes at the commit, and fill them afterwards** | Readers stop at the first reserved index. |
| `--follow` | A request that waits at the leader | A new method through gateways, and its state in a failover. |
| | **A query every 100 ms** | An idle one reads only the header. |

A cursor has the volume's id and a version besides the index. Indexes repeat in a new volume of the same name, and after a cluster is restored from a backup. Versions do not,
because they jump under each new leader, so the check that protects a host's floor also exposes such a cursor.

The first version reported a close only under a file's newest name, so `--path` missed a rewrite after `cp -al`. Now each recorded name has an event, and any other is a gap.

A transaction's paths are stored below its root, because that can be renamed before the commit.

## Transactions beside other writers

A branch records events with the paths of its view. Others can change those paths without a conflict, and the replayed events were then wrong
([export-4](bugs/directories/export-4.md), [export-6](bugs/directories/export-6.md)).

| Option | Result |
|---|---|
| Resolve each event's directory at the commit | It does not cover a temporary name, and must undo the branch's own later renames. Not built. |
| A gap whenever another has changed any name below the root | Each outside change must find the transactions above it. A transaction on a busy volume's root would always cost followers a full scan. Not built. |
| **The validation compares the names that the events depend on** | These are the base's path of each inode that the branch has stored, and the names that it has removed. If one differs from the live one, a gap replaces the events. Changes outside transactions cost nothing. |

A branch has no record of a name that it has created and removed, so each removal adds a row. Only a directory that both sides have changed needs
those rows, and more than 4,096 of them count as a difference. The gap covers the whole volume if a changed file has hard links.
`ChangeFeedModelTest` also fails if a quarter of its commits have a gap.

## Cost

The leader's CPU time per imported file, each with two events, on a machine with three runnable processes per core. Four alternating imports of 20,000 files took
31.0, 29.5, 25.0 and 34.0 µs without a reader, and 28.0, 32.0, 27.0 and 27.5 µs with one, so the cost is below that noise. The render wave was not measured with a reader.

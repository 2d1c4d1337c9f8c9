# Restored clusters

A cluster that starts from a backup cannot know it: its disks are those that a power loss would have left. In 0.5 only versions were safe against that. Sites, buckets, mirrors
and hosts outlive the cluster's state, and met its counters again with other contents.

## Identifiers

| Identifier | Why it names one content |
|---|---|
| Version | It skips to the leader's clock, and skipped ones are refused as floors |
| Object | Its generation begins at a sequence made of the time and 30 random bits |
| Release | Hosts and sites compare its creation time; sites also its snapshots |
| Session | It repeats, but its host's floor is a lost version, so each of its requests is refused. `RestoreTest` checks that. |
| Volume, bucket directory | Random |
| Topology | Its version repeats, so nodes compare its checksum after an outage or an election |
| Node | Its id repeats, but a peer is checked by name. A disk that is ahead of the catalog stops the recovery, which names that node. |
| Placement group | It repeats, but is only part of an object id |
| Inode in a file handle | Its generation has [a stamp of the leader's term](bugs/mounts/handle-after-restore.md) |
| Inode in a path grant | The grant and the inode come from one backup. Only a resync mixes two histories, and it revokes those grants. |

| Option for objects | Why not |
|---|---|
| Generations that skip to the clock, like versions | It changes the state machine, so it would wait for `cluster upgrade`, and a wrong clock would repeat ids |
| A wholly random first sequence | Unique, but half of the discarded objects of a reused generation would be above its watermark, and stay until it ends |

## Who owns a bucket

0.5 took a marker that had not changed for 25 s for ownership. But an original can be stopped, or unable to write the marker. Whatever is on a disk is also in the backup,
so the only thing that a copy lacks is the original's memory. The proof of ownership is therefore a flag in the stores' memory, which an operator's command sets and running stores pass on.

| Option | Why not |
|---|---|
| Without the proof, change nothing | After a power loss archiving would stop, and the stores could fill. A put is harmless now that keys are unique. |
| Take a changing marker for the proof | A copy's catalog can already have the token that the original writes next. Three stores that restart within 10 s would also lose it. |
| Let a cluster without the proof replace the token | A restore test would take the bucket from a stopped original |
| Delay deletions by days | A copy that runs for longer still deletes |
| Replace the token only before a change, to save the 8,640 versions of `owner` a day | A copy of an idle original would archive, and the original would delete those objects |

What remains is a risk to the copy alone: if it archives while its original cannot write the marker, or is stopped, the owner later deletes those objects.

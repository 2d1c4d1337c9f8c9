# The exchanges of a render task with the leader

## Problem

Between machines each exchange with the leader is a serial wait of 15 ms or more, and one that shows a new change also flushes the host's floor.
A temporary trace listed each FUSE request of a mount with its queries, reads and mutations. The wave had three hosts with one task each, another user than
root, and one output directory. The machine was busy, so only counts are given.

| Step | Before | After | What removed them |
|---|---|---|---|
| Open and read the replaced file | Lookup; watch or attributes; read; read at the end | Lookup; read | A finished file is leased whole |
| Create | Lookup; commit | The same | |
| Write and `fsync` | 16 commits, or with `--write-back` 4 that overlap | The same | |
| Rename | Lookup of the target; commit | Commit | The create brings a lease on that name |
| Append to the log | Attributes; commit | Commit | The previous append brings a lease |
| **The task's serial exchanges: default; `--write-back`** | **26; 11** | **22; 7** | |
| The compositor | Lookup; two rounds of reads; unlink after a revocation | Lookup; one round; unlink | A fast start; no lease on the rename's target |
| Inspections on a worker thread | 2.3 | 0.1 | They only saved validations |

A host that opens the same version again makes no exchange, and its gateway answers the lookups of its other hosts. The FUSE requests, about 125 with the
compositor, are fixed by the kernel while it caches nothing. With root squash a host got no lease with any result; it now gets those that it could ask for.

On one idle machine, where an exchange is cheap and the disk is the limit, the wave went from 114.5 to 114.0 tasks/s, and with `--write-back` from 141 to 151
(one run of 5 s each, all changes together). The gain between machines was not measured.

## The changes

**A finished file is leased whole.** That began at 512 KiB, and never under a name that had just been revoked. The guess had been that a lease on such a
name only delays its writer. But each reader then took a watch, which outlasts the close, so the replacement waited for all of them anyway, and a watch
answers no read. The price is paid where hosts only `stat` such a file: each replacement now waits for one revocation. Empty files, such as locks, are left out.

**The target of a temporary name.** A mount remembers how the source of its last rename differed from the target, and names the guessed target in its next
creates. Its absence is leased under the entry's key and the directory's permissions, so other names do not end it. That also halves the exchanges of a rename under the
kernel's lock of the directory. A key for every absent name stays rejected ([leases.md](leases.md)): a host that polls for a frame would delay its rename.

A first version leased every absent name among the follow-up queries. A `CloseFile` shares the rename's commit, so each task left a lease on its old temporary name.

**No lease that will only be revoked.** After two renames whose targets it has not looked up, a host stops asking for them.

**One directory for all hosts.** Its attributes and its names were each leased to some writer once per quiet period, and the next create of any host then waited
for that one. The leader now marks the directory as contended when it has changed since the sender's floor, which costs no revocation. A refused lease on
the names does the same for that key, so the leader lists a large directory once per quiet period instead of for each new host's first additions.

## Not built

| Idea | Why not |
|---|---|
| The create without its lookup | The kernel would skip its checks of an existing file ([inferences.md](inferences.md)). |
| No floor flush for an absent name | It would need the version of the directory's last removal, and every rename is one. |
| Leasing the extents of a new file at once | It saves one validation for the second host of a gateway within 0.1 s, and adds work to the hottest query. |
| A cheaper test for a directory's permission check | The 13 reads of a kernel stack per task are 4% of a live mount's samples, with frames of 256 KiB. No function of Rowan had more. |

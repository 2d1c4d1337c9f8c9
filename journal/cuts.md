# Cuts of a busy volume

## Problems

- A program wrote a frame with `--write-back`, kept it open, and created a marker. A third of the snapshots and exports had
  the marker without the frame's data: the leader recalled the leases that it had listed, and granted new ones meanwhile.
  `snapshot diff` against the live volume recalled nothing.
- A hold needs an instant without open files. Two writers that each kept a file open for 1 s never left one.

The rejected options below were reasoned about, not built.

## No lease between the recall and the cut

| Option | Result |
|---|---|
| Repeat the recall until no lease is left | Never ends under a busy writer. |
| Hold the volume | Stops the flushes too, and all writers for 5 s behind a silent holder. |
| A flag in the volume's header | Two new log entries, an expiry, and no effect before `cluster upgrade`. |
| The leader clears `requests_write_lease` before it appends (chosen) | No format change. Writers continue unbuffered. |

The suspension is lost with the term, so the cut is proposed in that term only. An empty entry before the recall makes sure
that earlier grants have applied, which costs one commit per cut.

Three other paths led a lease into a cut:

- A pin is a mutation in a gateway's batch, which must not wait. The leader refuses it with `kRecallNeeded`, recalls, and admits
  the retry. That also covers clients of 0.2, and callers that ask for no recall.
- The recall finds leases by their marks, and an `O_TMPFILE` has none. Its link waits for the cut. Scanning the unlinked inodes
  instead would make a snapshot slow after a large deletion.
- A move that freezes the volume made the recall look finished, and may be abandoned. The leader now checks again afterwards.

Without the suspension, 10 of the first 20 simulation seeds violate the checker's new rule.

## The drain

The drain is soft state too: the hold still checks the marks, so a lost drain costs only time. The catalog renews it with each
attempt to hold, and the leader omits the deferred mutations from the log entry.

| Detail | Why |
|---|---|
| The drain begins before the first hold, and creates pass until 0.3 s after the last unlink or rename. | Deferring unlinks is not enough: one may have applied just before. Without this, the scenario that imitates `tar` releases a volume without the file. It delays a publish by up to 0.3 s. |
| An unlink or rename of the session's own open file passes after 0.3 s. | A program that renames before it closes could never finish. It cannot pass at once, because a mount reports a close late. |
| The shard pauses after 32 s, whatever the publishes ask for. | Hosts of 0.2 and SMB clients fail a call after 60 s, and the drains of two channels could cover each other's pauses. |
| `kVolumeHeld` restarts a client's `--io-timeout`. | A new error code could not be sent to 0.2. So writes now also outwait a long revert. |

Limits that remain: writers that overlap and each keep a file open for more than 32 s still prevent a publish. A session with a
deferred mutation can commit only 16,384 others until the next pause. A deferred first write sends its payload again with each
retry, up to ten times a second.

### Idle files

An editor's swap file failed every publish, and first made it delay all other saves for 20 s. Nothing tells such a file from a frame that a
renderer keeps open and idle for 20 s, and overlapping writers of that kind need the long drain.

| Option | Why not, or why |
|---|---|
| Fail at once if a file is idle | It fails the publishes beside those renderers. |
| Judge by the file's age | The swap file may be a second old. |
| Wait without a drain until the idle files end, within the same timeout | Writers of 20 s need up to 20 s for the wait and 20 s for the drain. |
| The same, and then begin a new attempt with a new timeout | Chosen. Saves wait for one drain of 2 s. The new attempt also renews the phase in which a job may begin a second file. |

The first version looked only at the first drain. It missed a file on a `--write-back` mount, whose buffered bytes arrive during that drain.
The cost is that a publish can take twice its `--file-timeout`, and that a swap file which changes during the wait gets the long drain again.

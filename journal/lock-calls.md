# Locks that outlast their call

## A failed call

A lock call could fail after its commit, in the refresh of the file's size, or with an unknown outcome. Its caller then held a
lock without knowing it, until it closed the file.

The mount now unlocks the ranges that the owner did not hold before the call. It does so after the reply: a successor answers a
repeated request from the mutation journal, and would report a lock that had been undone. If another call of the same owner
overlaps in time and range, neither is undone, because one may have succeeded. The type of a range that was held before is not
restored, because the mount does not record it.

## The last close of a flock

A flock ends with RELEASE, which the kernel sends in the background. HDF5 locks with `LOCK_NB` at each open, and got EAGAIN for a
file that another host had just closed. FLUSH is synchronous, but does not say whether its descriptor is the last.

| Option | Verdict |
|---|---|
| Unlock at FLUSH | Wrong after `dup` or `fork`. |
| Repeat each `LOCK_NB` for some milliseconds | Slows every real conflict, and fails on a busy host. |
| Ask the holder | Needs a route from one host to another, and a silent holder delays the answer. |
| Mark the lock at FLUSH (chosen) | The holder commits its lock again with a flag in `process_id`. A conflicting `LOCK_NB` waits up to 2 s while it sees the flag. No message or record changes, so servers of 0.4 carry it. |

The cost is one commit for a close with a flock, and one query for a refused `LOCK_NB`. Without a RELEASE, the holder removes the flag
2 s after its last FLUSH. A successor does not know the type of an inherited flock, and does not mark it.

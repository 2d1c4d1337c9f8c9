# A follower that is far behind

A leader keeps 16 MiB of log in memory for a silent member, and 128 MiB for a slow one. At 250,000 mutations per second that is 0.8 and 6 s,
so every restart at the peak needed a snapshot. A snapshot sent records at 12 MiB/s, sent those again that had changed, and failed at 256 MiB
of such keys. For a map of 52 GB it took 69 minutes when idle, and would not have ended under load (calculated).

## The log on disk

| Option | Result |
|---|---|
| Keep the segments of the Raft log longer | Reasoned: they also hold entries that were later overwritten, recovery reads all of them, and their reuse is what makes a sync cheap. |
| Write entries to files of their own when they leave memory (`LogArchive`) | Chosen. They are committed, so no conflict is possible. Nothing is written while all members keep up. |

The archive only saves time, so it is not synced, and a restart or any error drops it. Followers keep one too, because the member that
restarts is often the leader. Its entries travel as ordinary append requests, which a member of 0.4 accepts.

It may grow to the size of the store, or to the free space that remains. A fixed 30 minutes would have a small store replay gigabytes
where a copy takes a second. A store under 4 MiB has none. Once it has overflowed it stays off until every member has caught up, or a dead member would cause writes for ever.

## The copy

The leader hard-links its tables at a checkpoint, and sends them with eight chunks in flight. The archive keeps the later entries meanwhile,
whatever its size. The receiver collects the files in a directory that becomes a store by one rename.

A copy of files would also copy their damage, which reading the records had revealed. So the sender verifies each table before it sends it.

Records are still sent to a member of 0.4, to one with a nearly full disk, for which the tables' garbage may not fit, for a store under 4 MiB,
and after files have failed for a lasting reason, such as another version of RocksDB.

The first version took the chunks in their order of arrival. The simulator keeps that order, but on real links they overtook each other, so every
copy failed and fell back to records. Only a test that required the files to be installed showed it. The receiver now waits for a chunk's predecessors.

## Measurements

One run, with all data in memory, on 32 cores with a load average of 150: under 10,000 mutations per second, a wiped follower installed a store
of 60 MiB 0.46 s after the leader had begun its checkpoint. That is about 130 MiB/s. No larger store was run, and the archive ran only in the simulator.

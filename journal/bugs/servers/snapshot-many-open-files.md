# snapshot-many-open-files: a snapshot times out beside 2 million open files (open)

**Found by** `tools/benchmark.py leader mix --duration 5 --threads 8 --files 2000000 --leases --snapshots --set cache_size=2G`, whose first snapshot fails after 15 s.

**Cause.** A snapshot first recalls the write leases, which `RecallManager::ListRecalledFiles` finds by listing every unfinished file. That listing also builds each
file's path and reads its entry, on the leader's loop, though in pages between which other requests run. It had 78% of the meta servers' samples during the
snapshot, mostly point reads of records. The first guess, a scan over the tombstones of closed files, was wrong.

By its source, the benchmark has that many by accident: it takes its sessions in turn, so a file's close comes from another session than its creation, whose mark stays.
Its other figures therefore include those marks. A farm has that many only after as many failed writers.

**It may also stall the shard.** In one run at 570e96e7 on an idle machine that continued after the timeout, the leader's loop used 15.1 s of CPU time during the command's 15 s,
and the next phase failed with `generation 2199023255553 of node 1000 is fenced`. Why is not established. Two loops over all the listed files do not yield:
the first of `RecallManager::RecallFiles`, and the last check of `RecallWriteLeases`.

**Fix.** None yet. Listing only the keys would save the paths, but the recall still reads each inode twice. It needs an index of the leased files. 0.4 lists them too.

**Test.** None: no counter has these reads.

# meta-B: a Raft snapshot lacks records

**Found by** an independent model-run test of the meta servers.

**Showed as** 1,109 of 1,500 acknowledged xattrs that were absent once a refilled meta server led.

**Cause and first fix:** [meta-A](meta-A-move-drops-records.md). That leaves the replicas that 0.2 or 0.3 has damaged.

**Repair.** A log entry makes each member summarize a RocksDB snapshot of its store: a digest, and the number of totals that
disagree with the records that they count. The leader has every replica that differs from the best one rebuilt
(`ReplicaComparer`). Until then, a leader with a defect deletes nothing, and copies nothing to a site, mirror or other shard.

- A majority is no evidence, because a damaged leader refills the others with its own loss. So the defects decide first.
- The maps already kept double entry: mapped bytes, entries, links, xattrs, inodes and object references. All of it is linear, so
  one pass with a random weight for each snapshot checks the live map and every snapshot in bounded memory (`map_balance.h`).
- The digest omits the values that hold error messages, which differ between releases.
- Checking a snapshot before its installation was rejected: the last chunk's call would wait for a whole scan, and a shard whose
  replicas all have one defect could never replace a member. A comparison follows each snapshot instead.

**Not found:** a record that has an older value, if no total changes, on a majority of the replicas.

**Cost.** One scan of each replica at the upgrade, after each Raft snapshot, and daily. It runs on the store's writer thread, in
pages of 256 KiB.

**Tests.** `DamagedReplicasTest`, `DamagedMapTest` and `MapCheckerTest`. Every test of `tests/unit/volume` now ends with the check.

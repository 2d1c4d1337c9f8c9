# A gateway with a full disk forgot a commit at a crash

- **Found by:** an independent model-run test of the gateway.
- **Symptom:** The gateway's disk was full before a worker's first commit. After [an old meta disk](../servers/kb3-old-meta-disk.md) and
  a `kill -9` of the gateway within 50 ms of a write, reads returned the old content.
- **Cause:** A worker creates its witness files at its first commit. It ignored ENOSPC, and acknowledged the commit.
- **Fix:** If its flush finds no space, the worker waits until the node's witness record has its points. That record is overwritten
  in place. Creating the files at the start would not help a gateway that starts on a full disk.
- **Cost** (late11-1): In that state only, the median 4 KiB write took 74 ms instead of 36 ms (one run each, on a busy machine), and 10 ms once
  space was free. If the witness record cannot be overwritten either, as on a copy-on-write file system, a commit waits 200 ms.
- **Test:** `BufferedWitnessTest.AcknowledgedPointsSurvivePowerLossOnAFullDisk`. The original case, on real processes, passed
  6 of 6 runs with the fix and 1 of 3 without it.
- **Since:** The workers' files are gone. A gateway flushes only for a shard without [witnesses](../../old-disks.md), and then at once
  into the node's record, which exists since its first heartbeat. That ends late11-1.

# corrupt-witness: a damaged witness record counted as an old one

- **Found by:** an independent model-run test of [the witnesses](../../old-disks.md). Its history of 30 minutes under faults had no violation.
- **Symptom:** An acknowledged `mkdir` was lost, in 2 of 2 runs. That took an old meta disk, an unreachable meta server, an emptied gateway,
  no catalog during the commit, the commit's other witness down, and a flipped bit in the newest `witness-state.N` and `witness.N` of one store.
- **Cause:** `AlternatingRecord::Load` takes a damaged copy for a torn write, and returned the previous one under the same disk id.
- **Fix:** A witness flushes both copies in series before it responds, so either has every reported position, and the loss of both gives a new id.
  It also saves both after a start: a crash between the two flushes leaves a newer copy, whose position a read would report.
- **Cost:** A second flush on the witnesses in each commit that lacks a voter. Not measured.
- **Rejected, by reasoning:** A new id whenever a copy is damaged. A power loss during a commit that lacks a voter tears a copy on all witnesses at
  once, and the group then could not elect a leader. Two pairs of files that are flushed in parallel save the second flush's time, but two damaged
  files would again look like one torn save.
- **Tests:** `ADamagedRecordGivesNoOlderPositionUnderTheSameDiskId`, `APositionFromAnInterruptedSaveSurvivesDamageOnceItHasBeenReported`.

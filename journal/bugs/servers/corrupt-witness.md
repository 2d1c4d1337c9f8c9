# corrupt-witness: a damaged witness record counts as an old one (open)

- **Found by:** an independent model-run test of [the witnesses](../../old-disks.md). Its history of 30 minutes under faults had no violation.
- **Symptom:** An acknowledged `mkdir` was lost, in 2 of 2 runs. That took an old meta disk, an unreachable meta server, an emptied gateway,
  no catalog during the commit, the commit's other witness down, and a flipped bit in the newest `witness-state.N` and `witness.N` of one store.
- **Cause:** `AlternatingRecord::Load` takes a damaged copy for a torn write, and returns the previous one under the same disk id.
- **Options, none built:** Draw a new id if either copy is damaged; a power loss during a write then costs that witness until the group accepts
  it again. Or flush both copies before the response, which costs a second flush in each commit that lacks a voter.
- **Expected failure:** `WitnessServiceTest.ADamagedRecordGivesNoOlderPositionUnderTheSameDiskId`.

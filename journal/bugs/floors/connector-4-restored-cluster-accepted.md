# A client accepted a restored cluster that had caught up

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** Once other hosts' commits had raised the version, a mount returned old data, and an open descriptor wrote
  into another file.
- **Cause:** The floor was a bare number, and a restored volume used the lost numbers again.
- **Fix:** A volume's first change under each new leader skips the versions up to the leader's clock in microseconds,
  and the volume keeps the gaps: the last 256 in its header, and older ones as records.
  A restore implies an election, so a floor from the lost history is in a gap
  for good. A history id in every request and reply would have needed new hosts; this protects old ones too. A gateway
  answers from leases without the shard, so a client claims the leases of a new grantor only after one validation.
  Release numbers still repeat after a restore.
- **Cost:** Versions have 16 digits after an election, and so up to 7 more bytes in a record. One more validation after
  a change of gateway. It begins with feature version 4.
- **Test:** `test_restored_cluster_stays_refused_after_more_commits`, `VersionsThatARestoreHasLostAreNeverAccepted`,
  `LostVersionStaysRefusedAfterManyChangesOfLeader`, `test_client_refuses_a_restored_cluster_after_many_changes_of_leader`.
- **Releases:** A channel kept the first release of only its last 64 leaders, and a host with an older floor accepted any
  cluster. It now keeps 1,024, and such a host refuses it, even without a restore. Every read of `current` carries these entries.
  `HistoryKeepsTheFirstReleaseOfManyLeaders` and `FloorThatHasLeftTheHistoryIsRefused` show it.

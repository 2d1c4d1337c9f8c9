# A client accepted a restored cluster that had caught up

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** Once other hosts' commits had raised the version, a mount returned old data, and an open descriptor wrote
  into another file.
- **Cause:** The floor was a bare number, and a restored volume used the lost numbers again.
- **Fix:** A volume's first change under each new leader skips the versions up to the leader's clock in microseconds,
  and the header keeps the last 256 gaps. A restore implies an election, so a floor from the lost history is in a gap
  for good. A history id in every request and reply would have needed new hosts; this protects old ones too. A gateway
  answers from leases without the shard, so a client claims the leases of a new grantor only after one validation.
  Release numbers still repeat after a restore.
- **Cost:** Versions have 16 digits after an election, and so up to 7 more bytes in a record. One more validation after
  a change of gateway. It begins with feature version 4.
- **Test:** `test_restored_cluster_stays_refused_after_more_commits`, `VersionsThatARestoreHasLostAreNeverAccepted`.
- **Open:** A client that stays stopped for 256 later gaps accepts the cluster. Refusing every floor below the oldest gap
  would also refuse each workstation that has not mounted the volume for that long, and keeping all gaps would let the header
  grow without bound. `test_client_refuses_a_restored_cluster_after_many_changes_of_leader` is the expected failure.

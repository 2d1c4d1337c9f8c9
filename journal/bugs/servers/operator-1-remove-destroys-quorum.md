# `node remove` destroyed a shard's quorum

- **Found by:** an independent model-run test of the operator's commands.
- **Symptom:** Two meta servers were added and two removed while the new ones still copied a map. The shard never had a
  leader again.
- **Cause:** The check counted the desired members that sent heartbeats, not the voters in the group's log.
- **Fix:** `NodeDependencies` decides from fresh reports of the voters, in the catalog's leader and in the command. A
  running voter is refused until its replacements vote, and the command drains it before it stops it. The check precedes
  the log entry, so it needs no new feature version.
- **Cost:** A removal asks every node first, and takes a few seconds.
- **Test:** `test_voter_is_not_removed_before_its_replacement_votes`

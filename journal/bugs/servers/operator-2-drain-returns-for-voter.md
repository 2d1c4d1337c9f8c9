# `node drain` returned for a meta server that still voted

- **Found by:** an independent model-run test of the operator's commands.
- **Symptom:** After a change of the catalog's leader the command printed "Drained", and `status` advised the removal.
- **Cause:** A group without a leader's report had an empty list of voters, and the report of a draining leader was
  ignored.
- **Fix:** A group depends on the node until a majority of its voters report a membership without it. `status` uses the
  same rule.
- **Cost:** A drain ends up to one heartbeat later.
- **Test:** `test_drain_of_a_voter_waits_while_its_groups_have_no_leader`

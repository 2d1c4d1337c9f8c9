# meta10-1: a shard stayed down after the loss of one meta disk

**Found by** an independent model-run test of the fix of core9-1.

**Showed as** three running meta servers that committed nothing, if a follower without room for two maps was behind.

**Cause.** That follower deleted its map only if a quorum of other voters had one. The server with the new disk had a map, but
gets its vote back by a commit, which needed the follower.

**Fix.** A voter with a new disk counts as a copy, and so does a learner while there are only two voters.

**Test.** `test_follower_without_room_for_two_maps_catches_up_after_the_loss_of_another_disk`.

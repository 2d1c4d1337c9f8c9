# rollback-deleted: a rollback published a deleted channel's release

**Found by** reading, in an independent model-run test of the releases, and then reproduced.

**Showed as** a successful `release rollback CHANNEL 1` after `release delete --force`, while a host had a file of release 1 open.

**Cause.** Only a rollback without a number checked the channel's last deletion.

**Fix.** The leader refuses every number up to that deletion, as it would once the hosts have left the release.

**Test.** `test_rollback_refuses_a_release_of_a_deleted_channel`.

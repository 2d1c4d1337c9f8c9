# operator9-3: a hold revived a deleted channel's release

**Found by** an independent model-run test of the operator's tools.

**Showed as** the old channel's release in a new mount of the recreated channel, after a `release hold` while a host still used it.

**Cause.** A hold makes any existing release active, and a deleted channel's releases exist until the last host has left them.

**Fix.** From feature version 4 on, the catalog refuses a new hold on every number up to the channel's last deletion.

**Test.** `test_hold_refuses_a_release_of_a_deleted_channel`.

# core4-8: a meta server whose disk is over half full never catches up

**Found by** an independent model-run test of the core.

**Showed as** snapshot transfers that filled the disk and began again, without an end or a line in the receiver's log.

**Cause.** The old store was deleted only after the new one was complete.

**Fix.** If space becomes low during a transfer, a member that hears from a leader deletes its other stores: unusable ones, and its own
if the others have committed entries beyond its log. It keeps the log, and so its vote. It logs ENOSPC.

**Cost.** Until the transfer ends, that member has no copy of the map in place of an outdated one.

**Test.** `test_member_catches_up_on_a_disk_without_room_for_two_stores`.

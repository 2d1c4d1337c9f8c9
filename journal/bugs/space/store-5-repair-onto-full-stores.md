# Repair onto full stores never ended

- **Found by:** an independent model-run test of the stores.
- **Symptom:** One of four stores was lost at 79% fill. Repair filled the others, writes failed, and added stores stayed
  empty.
- **Cause:** A change whose new member was full could neither end nor get another target, and it kept balancing off.
- **Fix:** A change that waits only for an unwritable member is finished without it, as for a lost one, and the next
  change replaces that member in the same step. While changes wait for space, other groups are balanced. A store joins a
  group only up to 95% fill, and a drain that does not fit is refused. Rolling a change back was rejected: the newest
  objects may have one of their two copies on the member that would be dropped.
- **Cost:** Repair leaves the last 5% of a store to writes.
- **Test:** `test_repair_that_does_not_fit_leaves_room_for_writes_and_ends_with_new_stores`,
  `test_drain_is_refused_until_the_other_stores_have_room`

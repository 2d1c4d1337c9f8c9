# Writes failed while deleted snapshots or releases held garbage

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** ENOSPC on stores that held only a deleted snapshot, or releases of files that had just been truncated.
- **Cause:** A deleted snapshot was purged only after a day, and a release keeps whole objects.
- **Fix:** A shard purges deleted snapshots, the oldest first, when a write would otherwise fail or the stores are 98%
  full. A publish of a volume with over an eighth of garbage first waits up to 2 s for a pass of compaction. What that
  pass does not finish stays with the release; freeing it would need forwards of ranges.
- **Cost:** A deleted snapshot may not be restorable after the stores were full. Such a publish takes up to 2 s longer.
- **Test:** `test_full_stores_purge_deleted_snapshots`, `test_release_does_not_keep_the_garbage_that_preceded_it`
- **Failed attempt:** That pass does nothing while each placement group has a store down. Accepting a write quorum for the
  volume of a waiting publish freed the space, but replaced objects that had all their copies with ones that lacked one until
  repair. Data that survives two lost failure domains matters more than space, so it was undone.
- **Expected failure:** `test_release_does_not_keep_garbage_if_compaction_was_delayed`, in which a store is down during
  the publish. More garbage than 2 s can compact stays too.
- **Since 0.5** nothing is purged automatically: `rowan status` names the deleted snapshots, and the first test is now
  `test_full_stores_keep_a_deleted_snapshot_until_it_is_purged`.

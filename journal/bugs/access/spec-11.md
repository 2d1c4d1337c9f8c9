# spec-11: a path grant showed files that were deleted before it

- **Found by:** an independent model-run test.
- **How it showed:** A vendor read, below `.snapshots`, a file that the studio had removed before it granted the directory.
- **Cause:** A snapshot was confined by place, but not by time.
- **Fix:** The grant records the volume's version, and the shard shows no snapshot, pin or transaction of an earlier one. A creation time would not do, because a client
  names a snapshot by its version, and pins have no time. A new grant for the same directory keeps the version.
- **Cost:** A field of the grant and of a query. Feature version 6. After a promotion the grant is made anew, so the vendor loses the earlier snapshots.
- **Tests:** `ConfinementTest.SnapshotsAndTransactionsFromBeforeTheGrantAreHidden`, `test_snapshots_from_before_the_grant_are_hidden`.
- **Limits:** The time of a grant of 0.5 is unknown, so it shows all snapshots until it is repeated. In a mirror, the order is that in which it has copied the snapshots (see also [check6-5](check6-5.md)).

# branch-8: a partial release after a revert blocked its channel

- **Found by:** an independent model-run test.
- **Symptom:** Every site refused the map for ever, later publishes waited, and `fsck` found nothing.
- **Cause:** A directory above the path was added without subtracting the base's unlinked record of it. Nothing checked a composite snapshot before
  the sites, and they stage a channel in order.
- **Fix:** It is subtracted. The planner sums the balance of its result, so any such mistake fails one command. `fsck` names an inconsistent partial
  release, and the catalog fails a release whose map every live site finds corrupt.
- **Cost:** One more read for each changed record. A new catalog command (feature version 6).
- **Test:** `AncestorThatTheBaseHasUnlinkedIsCountedOnce`, `InconsistentMapIsNamedByTheCheckAndIsNoBase`,
  `ReleaseThatNoSiteCanStageFailsAndBlocksNothing`.

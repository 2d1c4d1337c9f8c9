# A fenced writer returned in a new session

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** An export that was paused beyond its session timeout overwrote the data of the host that had taken over.
- **Cause:** The fence was the session's opening version, and the replacement of an expired session got a new one.
- **Fix:** `OpenSession` names the version of the first session of its process, and the shard opens a read-only session
  if an exclusive one has begun since. For hosts of 0.3, which lack the field, it compares the ids of the continued
  sessions; if they prove nothing, as after a move of the volume or 16 expiries, the host counts as fenced.
- **Cost:** It begins with feature version 4. On a volume that has ever had an exclusive writer, an export of 0.3 can
  become read-only without need in those two cases, until it is restarted.
- **Test:** `test_fence_outlasts_the_fenced_session`, `SessionOfAnEarlierReleaseInheritsTheFenceOfItsPredecessor`,
  `SessionOfAnEarlierReleaseIsFencedUnlessItsIdsProveOtherwise`.

# `status` missed a revocation, lost objects and bind mounts

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** It advised starting a running node whose certificate was revoked, succeeded with 128 of 17,000 objects
  lost, and counted no host for a release in a bind mount.
- **Cause:** The advice ignored the peers' reports, a check inspected 4,096 objects, and the search went by paths.
- **Fix:** The advice names the revocation. A check inspects at least 32,768 objects of each shard, and more for up to
  600 ms; a larger shard is still sampled, and only `fsck` covers it. The search reads the roots of the mounts in each
  mount namespace.
- **Cost:** Up to 600 ms of inspections per large shard and check, and every 30 s.
- **Test:** `test_status_names_the_revoked_certificate_of_a_node`, `OneCheckFindsALostObjectAmongSeveralSamples`,
  `test_bind_mount_counts_as_a_use_of_its_release`
- **Expected failure:** `OneCheckFindsALostObjectInALargeShard`. A check that must answer within 3 s cannot inspect a shard
  of any size. Later checks continue where it stopped, and keep reporting what they have found.
- **Why no fix exists:** An object that all of its stores have lost leaves no trace on them, and their totals include
  orphans and dead objects. Only asking about each object of the map finds it, which takes time in proportion to the shard,
  whereas `status` must answer within 3 s. A background pass could have been at that object just before its loss.
- **Failed attempt:** without the bound of 600 ms, the expected failure stayed: the check answers after 2 s with what it has, before
  the audit has reached the lost objects.

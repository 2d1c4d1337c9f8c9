# late11-2: a new root squash misses the snapshots of an idle volume

**Found by** an independent model-run test of the fix of gate10-3.

**Showed as** root reading another user's private file through a descriptor in `.snapshots`, under `mount --all`.

**Cause.** The check of the squash takes a volume without a client for one without a squash.

**Fix.** The check attaches the volume first, and only for root.

**Test.** `test_new_root_squash_applies_to_a_snapshot_of_an_idle_volume`.

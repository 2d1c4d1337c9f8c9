# gate10-3: a descriptor in `.snapshots` escaped a new root squash

- **Found by:** an independent model-run test of the fix of KB32.
- **Symptom:** Through a directory that was open before the grant, root read other users' private files in any snapshot.
- **Cause:** A node's key has the squash at the lookup of `.snapshots`, and the access check read only the key.
- **Fix:** The check also asks the volume's client.
- **Second fix:** The kernel caches names below such a descriptor, so root still passed a private directory. A directory that anybody
  may be unable to search now has no attribute timeout, so each walk through it sends a GETATTR, which a squashed root fails.
  Invalidating all nodes when the squash changes was rejected: nothing notices that change for an idle volume of `mount --all`.
- **Test:** `test_new_root_squash_applies_below_an_open_snapshot_list`.

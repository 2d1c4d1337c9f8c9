# gate10-3: a descriptor in `.snapshots` escaped a new root squash

- **Found by:** an independent model-run test of the fix of KB32.
- **Symptom:** Through a directory that was open before the grant, root read other users' private files in any snapshot.
- **Cause:** A node's key has the squash at the lookup of `.snapshots`, and the access check read only the key.
- **Fix:** The check also asks the volume's client.
- **Open:** Below such a descriptor the kernel caches names, so root passes a private directory whose name and entry are cached.
  Invalidating them has not been attempted. `mount --all` knows no squash for a detached volume, and a descriptor from a squash that
  has been lifted stays squashed.
- **Test:** `test_new_root_squash_applies_below_an_open_snapshot_list`, whose second case is the expected failure.

# admin-9: the space that a purged source keeps for its clones is in no listing (open)

- **Found by:** an independent model-run test.
- **Symptom:** With 50 MiB stored, `volume list`, `list --deleted`, `volume show` and `volume usage` had 5 bytes. Only `fsck` has a row for it, so the
  runbook for full stores cannot find it.
- **Cause:** `RunList` omits purged sources, and a clone is charged only for its own files.
- **Possible fix:** Charge that space to the clone, or list the source. None has been tried.
- **Test:** The expected failure is `test_space_that_a_purged_source_keeps_for_its_clone_is_listed`.

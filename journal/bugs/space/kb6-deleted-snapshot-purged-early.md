# Deleted snapshots were purged before their day had ended

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** `gc`, or the deletion of a namesake, made a restore impossible.
- **Cause:** Both purged by design.
- **Fix:** `gc` purges only with `--purge-deleted-snapshots`. The earlier namesake is renamed; before feature version 4
  the command refuses instead.
- **Cost:** A plain `gc` frees less.
- **Test:** `test_deleted_snapshot_can_be_restored_until_it_is_purged`,
  `test_deleted_snapshots_of_one_name_can_all_be_restored`.
- **Not a bug:** A volume keeps its last 1,024 deleted snapshots, as it always promised. Refusing the next deletion instead
  would break scripts that rotate snapshots, whose `--snapshot` grant permits no purge.

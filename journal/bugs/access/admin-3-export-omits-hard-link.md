# admin-3: an export under a path grant omitted a hard-linked file

- **Found by:** an independent model-run test.
- **Symptom:** It exited with 0, and `--delete` removed the earlier copy.
- **Cause:** A snapshot hides files that have left the granted tree, and a file counted as such if none of its 9 recorded names was inside.
- **Fix:** It is hidden only if all its names are recorded. Otherwise it is listed and gives `EPERM`, as in the live volume, which fails the export.
- **Cost:** A file with more than 9 names that really has left is listed in older snapshots too, with the attributes that it had there.
- **Test:** `SnapshotUnderAPathGrantKeepsAnUnrecordedName`.

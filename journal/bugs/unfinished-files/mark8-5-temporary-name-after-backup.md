# A release lacked a file that was replaced through a temporary name

- **Found by:** an independent model-run test of the earlier fixes of marks, drains and moved directories.
- **Symptom:** `scene` became `scene.bak`, and `scene.tmp` became `scene` 0.5 s later. The release had only the backup.
- **Cause:** the drain deferred the creation of the temporary file after 0.3 s.
- **Fix:** the session may begin files until the name is bound again, or its 1.5 s have passed.
- **Cost:** that host can begin other files in the first 1.5 s of a drain.
- **Test:** `LetsAProgramWriteATemporaryFileAfterARenameToABackupName`.

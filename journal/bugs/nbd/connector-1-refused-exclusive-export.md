# A refused exclusive export fenced every writer

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** `rowan nbd --exclusive` failed for a file volume or a bad socket path, and the running mounts or exports
  then gave EROFS.
- **Cause:** The session, which fences, was opened before either check.
- **Fix:** The socket is bound first. The client refuses a file volume before it opens the session, and from feature
  version 4 so does the shard.
- **Cost:** None.
- **Test:** `test_refused_exclusive_export_fences_nobody`, `FileVolumeHasNoExclusiveWriter`.

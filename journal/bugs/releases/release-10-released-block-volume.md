# A published block volume was unreadable

- **Found by:** an independent model-run test of the releases.
- **Symptom:** Every read gave ESTALE, and the listing showed a directory.
- **Cause:** Only directories kept the reader of their tree.
- **Fix:** The root of a volume keeps it, whatever its type. The listing gives DT_UNKNOWN, because a release does not
  record the type.
- **Cost:** A program that needs the type of a volume makes one `stat`.
- **Test:** `test_block_volume_is_readable_also_after_restart`.

# A snapshot keeps files that were removed just before it

- **Found by:** an independent model-run test of the stores.
- **Symptom:** After `rm` and a snapshot within about 10 s, the file's space returned only with that snapshot.
- **Cause:** An unlinked inode lives until every session has reported it unused, and the snapshot covers its chunks.
- **Fix:** From feature version 4, when reclamation deletes a chunk, the snapshots in which its inode has no link, or in
  which a removal covers it, give it up (`unreadable_chunks.h`). Their inode records stop counting it, so their maps stay
  balanced.
- **Open:** Frozen snapshots, such as those of releases, still keep it, as do all while a mirror round is unfinished.
  Sites have copies of those maps and apply later differences to them, so a record that vanished from one would stay at the
  site and fail the check of the next release.
- **Cost:** Reclamation reads the inode's history once for each batch of covered chunks.
- **Test:** `test_snapshot_does_not_keep_a_removed_file`, `UnreadableChunksTest`
- **Expected failure:** `test_release_does_not_keep_a_removed_file`

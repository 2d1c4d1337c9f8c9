# limit-7: a commit of 2,000 deep directories wrote 493 MiB

- **Found by:** an independent model-run test.
- **Symptom:** The commit stalled other volumes, and a later `--only` cost the shard its leader again and again.
- **Cause:** The commit log had the full path of every changed directory, and the planner read 16 rows at once.
- **Fix:** A row has each directory and ancestor once, with its parent and its own name. Beyond 8,192 ancestors it is flagged, and refuses `--only`
  until the next full release. The planner reads one row at a time.
- **Cost:** Feature version 6. Rows that 0.5 has written stay until the snapshots before them are deleted.
- **Test:** `CommitLogHasEachDirectoryOfADeepTreeOnce`.
- **What failed:** Dropping the paths altogether was proposed. A transaction's file in a directory that has since been replaced is then in neither
  snapshot, and the release gets the rest without it.

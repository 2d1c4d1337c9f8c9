# A mirror did not list its files with lost ranges

- **Found by:** an independent model-run test of space and backups.
- **Symptom:** The source had lost 300 files. The promoted mirror listed 256 as unfinished, and once these were replaced it
  accepted a publish that no site could stage.
- **Cause:** Beyond 256 files a mirror records lost ranges, which set no mark.
- **Fix:** Each round that finishes marks the files that have a lost range, and removes the mark with a file's last range.
  A block volume has no marks, so the runbook now runs `fsck`, which reports its ranges.
- **Cost:** The end of a round loads each such inode, at most 16,384. A file that the source has replaced stays marked until a
  round has probed its ranges.
- **Test:** `test_mirror_goes_on_despite_hundreds_of_lost_files`.

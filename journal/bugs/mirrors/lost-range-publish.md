# The release of a block volume with a lost range stays in `staging`

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A mirror with a lost range is promoted, and a snapshot that has the range is published. The command waits, and the
  release stays in `staging` until `release cancel`, because no store has one of its objects.
- **Cause:** A publish refuses a file with a lost range by that file's mark (space8-3), and a block volume has no marks. Sites cannot
  fetch the range's placeholder object.
- **Fix:** A release's snapshot is refused if it has a placeholder in one of the mirror's lost ranges. The mirror now remembers the
  last 16,384 recovered ranges too, which its older snapshots still lack. A count per snapshot would not have covered existing ones.
- **Test:** `test_publish_refuses_a_block_volume_with_a_lost_range`.

# check8-1: after many moves out of a failed import, the next import ended its mark

- **Found by:** an independent model-run test.
- **Symptom:** After `mv incoming/* library` with 20 directories and another import to `incoming`, a default publish released 52 of 100 tiles.
- **Cause:** More than 16 roots became "unknown", like those of a mark of 0.5, which a repeated import must be able to end.
- **Fix:** An overflow has its own value, which covers every path and which no later import ends. It is a member of the set of roots, because a
  flag in the mark would not survive a snapshot and a revert.
- **Cost:** Beyond 32 roots, only `--accept` ends the mark. No format changes.
- **Test:** `ImportWithTooManyMovedDirectoriesStaysUnfinished`.
- **Still open:** Moves are not followed for a mark of 0.5, one that a mirror has copied, or one that has taken over such a mark.

# Moves to a shard failed the publish of its other volumes

- **Found by:** an independent model-run test of the earlier fixes of marks, drains and moved directories.
- **Symptom:** while volumes arrived less than 1.5 s apart, the publish of an idle volume timed out.
- **Cause:** the fix of cut-1 had one deadline for the whole shard.
- **Fix:** an arrival delays only that volume.
- **Test:** `ArrivalOfAVolumeDelaysOnlyItsOwnDrainAndHold`.

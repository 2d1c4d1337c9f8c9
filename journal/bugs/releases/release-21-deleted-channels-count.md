# Deleted channels counted towards the limit

- **Found by:** an independent model-run test of the releases.
- **Symptom:** After 4,096 names, no channel could be created.
- **Cause:** The limit counted records, which stay so that numbers never repeat.
- **Fix:** From feature version 4 on it counts channels with a release or a publish. The records have their own bound
  of 65,536.
- **Cost:** That bound remains, and is documented.
- **Test:** `DeletedChannelsLeaveRoomForNewOnes`.

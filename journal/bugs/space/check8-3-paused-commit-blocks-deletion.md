# check8-3: a paused commit blocked the deleting transactions of its volume

- **Found by:** an independent model-run test. It was a regression of the fix for core13-3.
- **Symptom:** The meta disks fell below their headroom during a commit of 30,000 files. Later commits and `tree remove` hung until space was freed.
- **Cause:** Every commit of 4 MiB or more paused while space was low, and a volume runs one commit at a time.
- **Fix, in part:** A commit continues if it fits in a quarter of the headroom, while the leader's disk is nearly full and has half of the headroom free.
- **Cost:** Such commits can use half of the headroom. A follower with less free space than the leader is not asked.
- **Test:** `CommitThatFitsInTheHeadroomContinuesOnNearlyFullDisks`.
- **Still open:** A larger commit still pauses, cannot be aborted, and is not named by `status`. A merge that has begun cannot be undone.

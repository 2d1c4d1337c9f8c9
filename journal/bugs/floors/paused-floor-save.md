# paused-floor-save: a host that was paused during a floor's save gave EIO

- **Found by:** seed 12 of `KeepsEveryPromiseWhileDataChangesClass`, after other changes had shifted its random numbers.
- **How it showed:** A resolution failed with "the disk is stalled" at the instant when its host resumed after 10 s. Its disk had been slow before the pause, but had long recovered.
- **Cause:** The timeout counted the pause, and its timer fired before the write's completion was seen.
- **Fix:** A caller gives up only once the write has stayed incomplete for 1 s after the running process found it near its timeout. That second is the timeout's last, so a real stall fails as early as before.
  It starts again if the process misses its end. My first fix lacked that, and the seed still failed: its pause had begun within that second.
- **Cost:** The first caller that finds an already stalled write waits 1 s.
- **Test:** `PauseDuringASaveIsNoStallOfTheDisk`.

# overload-after-failover: a backlog grows after leadership returns to a restarted meta server (open)

- **Found by:** the second run of [the whole farm](../../whole-farm.md#commit-fc05ccf2).
- **Symptom:** At 300,000 operations per second, the leader lost power, and its successor carried the load. From the second in which the restarted server probably led again, the volume carried about
  260,000, and the longest request grew to 42 s. No call failed, and no answer was wrong. The first run, of commit 6f942216, came through the same faults with 3.5 s.
- **Cause:** Not known. The power loss ended that machine's measurement. A gateway's commit took 292 ms on average, against 86 ms inside the successor, so the restarted leader was slow.
  The suspects are its cold caches, five query loops instead of three that each start empty, and CPU time that its machine lost to other guests.
  Sessions also changed gateways 15,000 times because of a backlog, which cannot help while the leader is the limit.
- **Next step:** Restart the leader under `tools/benchmark.py leader` with 8 cores, and compare its rate before and after. A busy shard should not return its leadership to a cold member.
- **Test:** None. It is a rate, which no test here may time, and it has not been reproduced on one machine.

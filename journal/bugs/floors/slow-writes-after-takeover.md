# The first writes after a takeover were slow on a slow state disk

- **Symptom:** After a takeover, 100 threads wrote once to each of 300 open files. With flushes of 1 s that took 72 s, against 6 s before
  the takeover. All data was right. The machine's load was about 150.
- **Cause:** A successor updates the kernel's permissions of every open file, and did so for 4 files at a time. Each update's query waits for a
  flush of the floor, which the other writes keep raising: 300 / 4 x 1 s. Before floors [failed closed](../../floors.md), that wait ended after 200 ms.
- **Wrong guess:** That the two flushes per save were the cause. One flush per save did not bring it below 60 s.
- **Fix:** 16 updates at a time. Fetching the answer before taking a thread would remove the bound, but would widen the time in which
  that answer's size can become outdated.
- **Test:** `test_takeover_saves_buffered_writes_with_a_slow_state_disk` exceeded its 60 s without the fix, and passed with it in a simultaneous run.

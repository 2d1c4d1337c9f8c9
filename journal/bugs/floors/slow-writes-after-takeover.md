# The first writes after a takeover are slow on a slow state disk

- **Symptom:** After a takeover, 100 threads wrote once to each of 300 open files. With flushes of 1 s that took 72 s, against 6 s before
  the takeover. With flushes of 1 ms it took 7 s, against 0.2 s. All data was right. The machine's load was about 150.
- **Cause:** Not traced. Something in the successor lets only a few first writes run at a time. It did so before floors
  [failed closed](../../floors.md), when a wait for a flush ended after 200 ms. One flush per save did not bring it below 60 s.
- **Test:** `test_takeover_saves_buffered_writes_with_a_slow_state_disk` allows 60 s for these writes, and exceeds that on such a machine.

# Two writers of 20 s failed a publish

- **Found by:** known from the schedule; shown by an independent model-run test of the known issues.
- **Symptom:** a publish with the default timeout failed beside two overlapping writers of 20 s.
- **Cause:** the drains lasted 2, 4, 8 and 13 s, and each pause let new files begin.
- **Fix:** a drain lasts until 1 s before the timeout if the next one would not fit: 2, 4 and 21 s.
- **Cost:** a program that needs a second file between 8 s and 29 s waits until then, and has 1 s to finish both.
- **Test:** `PublishDrainsOverlappingWritersOfTwentySeconds` in `tests/simulation/cut_test.cc`.

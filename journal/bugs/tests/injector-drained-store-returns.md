# The simulation took a correct refusal of a store's removal for a bug

- **Found by:** seed 66 of `RandomFaultTest.KeepsEveryPromise`, after a change of the timing of lease acknowledgements.
- **Symptom:** "store-4 may have objects that it has not handed over", after the status had shown the store as drained.
- **Cause:** another fault had restarted that store 40 ms earlier. The injector read the status without checking the nodes, and
  the removal then saw the store running. By the log's order, the status still counted it as down.
- **Fix:** after such a refusal, the injector reads the status with `checks_nodes`. It still fails if that shows the store as
  drained, and otherwise waits for the drain. No other seed's timing changes.
- **Test:** that seed, with that timing.
- **Later:** that seed failed again, because a store that had returned with an old disk swept its objects between the refusal and the next
  status. The injector now always asks the store, and excuses a refusal only if that store has started since the previous status.

# A cluster that had shrunk kept no spare failure domain

- **Found by:** an independent model-run test of the stores.
- **Symptom:** After a shrink from 5 to 4 stores, new data was still coded 2+2, and a dead store was never replaced.
- **Cause:** Only groups wider than the number of domains were closed.
- **Fix:** Coded groups that leave no domain spare are closed, so their objects are recoded and new data gets a narrower
  layout.
- **Cost:** A shrink by one domain recodes all coded data, which then takes more space. To replace a store, add the new
  one first.
- **Test:** `test_cluster_that_has_shrunk_repairs_a_dead_store`

# Repair during an outage of two stores fills the others (open)

- **Found by:** an independent model-run test of the stores.
- **Symptom:** Two of 5 stores were down in a cluster that was 61% full. Repair took the others to 85-92%, and writes got
  ENOSPC after 6 MiB. It ends when the stores return. 0.3 accepted the writes, because it repaired nothing.
- **Cause:** Stores in two failure domains are now replaced, and a store that joins a group stops only at 95%.
- **Fix:** None was built. A lower limit while two domains are down would leave saved data with one copy or no parity to
  make space for new data. A safe limit must exempt those groups, and the catalog must know of it, because a change that
  a store refuses blocks its group.
- **Test:** `test_repair_during_an_outage_of_two_stores_leaves_space_for_writes`, an expected failure.

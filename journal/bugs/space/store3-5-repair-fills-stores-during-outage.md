# Repair during an outage of two stores fills the others

- **Found by:** an independent model-run test of the stores.
- **Symptom:** Two of 5 stores were down in a cluster that was 61% full. Repair took the others to 85-92%, and writes got
  ENOSPC after 6 MiB. It ends when the stores return. 0.3 accepted the writes, because it repaired nothing.
- **Cause:** Stores in two failure domains are now replaced, and a store that joins a group stops only at 95%.
- **Fix:** While two domains are down, the catalog estimates the fill after a complete repair. Above 90% it repairs only
  groups with two members down, and those of removed stores. A limit on the stores was rejected: it would stop the repair
  of last copies too, and a change that a store refuses blocks its group.
- **Cost:** The other groups then survive one more failure, not two, until a store returns or is added. The estimate
  assumes groups of equal size, and is too high while last copies are duplicated.
- **Test:** `test_repair_during_an_outage_of_two_stores_leaves_space_for_writes`

# Repair stopped while two stores were down

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** Nothing was repaired, and a third loss took hundreds of objects.
- **Cause:** Two failure domains down counted as an outage, and a change needed two live sources.
- **Fix:** Replacement stops only from three domains on. A last copy is duplicated at once. That change ends only after
  a second previous member has returned, because the latest writes may be only on those that are down.
- **Cost:** A partition of two domains that lasts over 30 s now causes repair traffic.
- **Test:** `test_last_copies_are_duplicated_while_two_stores_are_down`

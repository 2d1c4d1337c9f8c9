# The drain of a store with a full disk never returned

- **Found by:** an independent model-run test of the stores.
- **Symptom:** Four placement groups stayed in a change, and balancing stopped.
- **Cause:** A member that stays must pull what it lacks before a change ends, which a full one cannot.
- **Fix:** As for [repair onto full stores](store-5-repair-onto-full-stores.md): the next change replaces that
  member.
- **Cost:** None known.
- **Test:** `test_store_with_a_full_disk_is_replaced`

# Compaction replaced three copies by two

- **Found by:** an independent model-run test of the stores.
- **Symptom:** A file was rewritten while a store was down, and the loss of the two other disks then lost it.
- **Cause:** `needs_all_fragments` applied only to coded groups, and every pass above 60% fill fell back to k + 1
  fragments.
- **Fix:** A rewrite needs all members of any group. A write quorum suffices only if a write waits for space, or the
  stores are above 85% and filling up.
- **Cost:** Without a group whose stores are all up, garbage accumulates until then.
- **Test:** `test_compaction_keeps_three_copies_while_a_store_is_down`

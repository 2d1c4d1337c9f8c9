# One full or stalled disk stopped compaction

- **Found by:** an independent model-run test of the stores.
- **Symptom:** At 55% fill, overwrites filled the healthy stores with garbage, and then failed or took up to 51 s.
- **Cause:** A store that takes no put has no recent fill, so its groups looked emptiest. A refusal was forgotten after
  500 ms, a stall never reached the leader, and the overfull store withheld every store's reserve.
- **Fix:** The leader prefers groups without a store that the catalog calls unwritable or that failed a rewrite within
  15 s. It still uses such groups if there is no other, as in a cluster that is evenly full. The pacer ignores the space
  of such a store.
- **Cost:** None known.
- **Test:** `test_overwrites_continue_beside_a_full_disk`

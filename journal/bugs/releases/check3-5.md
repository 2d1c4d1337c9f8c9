# check3-5: `--only` refuses a path because of a transaction that 0.5 has already released (open)

- **Found by:** an independent model-run test.
- **Symptom:** A partial release before `cluster upgrade` had both files of a transaction. After two later transactions on one file each, `--only` of one was
  refused as a part of the first, until a full publish. 0.5 accepts it.
- **Cause:** A composite snapshot records its whole transactions only from feature version 6, and a missing record causes a refusal: [partial
  releases](../../partial-releases.md).
- **Possible fix:** Use the test of 0.5 for a base without the record. That test accepted halves of transactions, so the refusal was kept.
- **Test:** `test_partial_release_ignores_a_transaction_that_was_released_before_the_upgrade` in tests/upgrade, a strict expected failure.

# check6-4: a path grant listed and committed a transaction from before it

- **Found by:** an independent model-run test.
- **How it showed:** A vendor committed the studio's open transaction, whose view was hidden, and then read its files.
- **Cause:** Only queries about inodes compared the transaction's base with the grant's version.
- **Fix:** A transaction's id is its base. The shard omits earlier ones from a list, and the gateway clears an earlier id in a commit, abort or keep, which the shard answers as not found.
- **Cost:** None.
- **Tests:** `test_transaction_from_before_the_grant_cannot_be_listed_or_ended`, `PathGrantTest.HostCannotEndATransactionFromBeforeItsGrant`.
- **Limits:** Open: a modified client that guesses inode numbers of such a transaction can still name them in a mutation, also as the source of a copy.
  The second test expects this failure. The shard can refuse it only once `Mutation` has the grant's version.

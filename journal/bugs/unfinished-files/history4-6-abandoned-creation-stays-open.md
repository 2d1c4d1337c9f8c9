# An abandoned creation stayed open after another host had written the file

**Found by** an independent model-run check of recorded histories.

**Showed as** a job was killed inside `open(O_CREAT)`, and another host wrote the whole file before the first host's next
mutation. The file stayed `open`, and every publish failed.

**Cause.** The shard took any data in the file for a write of the creator's session, and kept its mark.

**Fix.** From feature version 4 on, the shard looks for a later result of that session for the inode. It keeps those results as
long as the creation's.

**Test.** `AbandonedCreationTest`.

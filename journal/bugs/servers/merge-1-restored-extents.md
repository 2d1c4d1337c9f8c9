# The write-back of a mapped page could bring back overwritten bytes

**Found by** reading `WriteMergedBytes`, and then shown in the simulator.

**Cause.** It fills the gaps between the changed bytes by a read, and commits if the range has the extents that it had before that
read. Another host can overwrite the range during the read, and copy the old extents back. The commit then stored the
overwriting bytes again.

**Fix.** After the read, the shard confirms that the chunk has not changed at all. Requiring that would cost a commit for each run
of bytes whenever another page of the chunk is written. So in that case the extents and a second read must be equal instead. A
wrong result now takes two such restorations of the same bytes, one during each read.

**Cost.** One more query if the volume has changed meanwhile, and one more read if the chunk has.

**Test.** `MaskedWriteTest.KeepsBytesThatWereRestoredByACopy`.

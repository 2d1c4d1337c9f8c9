# operator13-4: a mirror filled holes up to whole blocks, and exceeded the quota after a promotion

**Found by** an independent model-run test.

**Showed as** 405,604 used bytes in the mirror for 10,000 in the source, after a revert had restored a sparse file.

**Cause.** A file that is sent whole was copied by the answer of `FindDataQuery`, which rounds to 4 KiB. Quotas count exact bytes.

**Fix.** The mirror asks for exact ranges.

**Cost.** One write for each extent of such a file. Files that 0.5 has inflated stay so until they are copied again.

**Test.** `test_sparse_file_that_a_revert_restores_uses_as_much_space_in_the_mirror`.

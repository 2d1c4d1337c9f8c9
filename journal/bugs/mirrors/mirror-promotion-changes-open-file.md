# A promotion gave an open, unlinked file partial content

**Found by.** A model's reading of the code; it was then reproduced.

**Symptom.** A host of the mirror had a deleted file open. A round began to restore it, and a promotion discarded the
round. The host then read zeros.

**Cause.** A revert leaves the content of an inode that is unlinked in its target.

**Fix.** A discarded round's changes to such an inode are undone too.

**Cost.** None. It needs feature version 4.

**Test.** `test_promotion_in_mid_round_keeps_content_of_open_unlinked_file` in
`tests/integration/test_mirror_fidelity.py`.

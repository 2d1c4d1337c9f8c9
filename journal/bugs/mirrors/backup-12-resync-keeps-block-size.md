# A block mirror kept an unsent size after a resync

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** The mirror had 32 MiB and its source 16 MiB.

**Cause.** A resync is a revert, and a revert never shrinks a block volume.

**Fix.** That rule does not apply to a resync.

**Cost.** None. It needs feature version 4.

**Test.** `test_resync_undoes_unsent_growth_of_block_volume` in `tests/integration/test_mirror_fidelity.py`.

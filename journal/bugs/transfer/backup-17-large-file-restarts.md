# An interrupted update sent a large file again from its start

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** A file that had no name at the previous update was sent whole by every run.

**Cause.** Such a file is one range of one page, and only pages had checkpoints.

**Fix.** A checkpoint can lie within a page. It has a fingerprint of the page, which is copied from its start if the
source divides it differently. A chunk with over 1,024 changed ranges is now sent as one such range, so that a page
cannot exceed a frame.

**Cost.** The target needs feature version 4, because an older command cannot read such a checkpoint.

**Test.** `test_interrupted_copy_of_formerly_unlinked_file_resumes` in `tests/integration/test_mirror_fidelity.py`.

# `import` linked a file to the copy of another

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** A source file got the inode number of a removed one that had been copied, and became a link to that copy.

**Cause.** Hard links were recognized by device and inode number alone.

**Fix.** A later name must also have the change time of the first visit. Otherwise it fails, like any file that changes
during an import.

**Cost.** None.

**Test.** `test_later_name_is_not_linked_to_the_copy_of_other_content` in `tests/integration/test_transfer_fidelity.py`.

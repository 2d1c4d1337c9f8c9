# `export` did not name some unfinished files

**Found by.** A model's reading of the code; it was then reproduced.

**Symptom.** A file was missed if the export reached it by another link than its newest, or if the version had over 256
marks.

**Cause.** Marks were matched by path, and a snapshot lists only 256.

**Fix.** They are also matched by inode. If the list is full, the export says that other files may be unfinished.

**Cost.** None.

**Test.** `test_export_names_unfinished_file_that_it_reaches_by_another_link` in
`tests/integration/test_transfer_fidelity.py`.

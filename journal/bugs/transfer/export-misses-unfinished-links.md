# `export` did not name some unfinished files

**Found by.** A model's reading of the code, and an independent model-run test of the operator's tools (operator2-3).

**Symptom.** A file was missed if the export reached it by another link than its newest, or if the version had over 256
marks.

**Cause.** Marks were matched by path, and a snapshot lists only 256.

**Fix.** They are also matched by inode. If the list is full, the export asks for the mark of each file. Before feature
version 4 it can only say that other files may be unfinished.

**Cost.** One more query per file while 256 files of the volume are unfinished.

**Test.** The two `test_export_names_unfinished_` tests in `tests/integration/test_transfer_fidelity.py`.

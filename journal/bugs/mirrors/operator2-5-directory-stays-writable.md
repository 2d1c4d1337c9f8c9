# `export` left read-only directories writable

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** A directory that received a single file, or kept an excluded entry, changed from 0555 to 0755.

**Cause.** Opening a directory made it writable, and only finishing a copy set its mode again.

**Fix.** The mode is restored unless the copy has set one.

**Cost.** None.

**Test.** `test_export_keeps_the_mode_of_a_directory_that_it_does_not_copy` in
`tests/integration/test_transfer_fidelity.py`.

# copy3-1: an import with `--exclude` ends the mark of a running one

**Found by** an independent model-run test of the fixes of imports and mirrors.

**Showed as** a release with half of an import.

**Cause.** The fix of backup-14 took every import of one source on one host for a repetition, and let the first go on without its
mark.

**Fix.** The exclusions are part of the source, and a repetition stops the import whose mark it takes.

**Test.** `test_import_of_a_subset_keeps_the_mark_of_a_running_import`, `RepetitionStopsTheImportWhoseMarkItTakes`.

# check9-1: an opener that never wrote makes a transaction's file unfinished

This bug is open. It was found by an independent model-run test, and is a regression of the fix for [record-5](record-5.md), which stays because half of a job in a commit is worse than a refusal.

A host dies or stops with a view's file open for writing. Once another host has renamed the file, changed its mode or appended to it, the commit is refused.

The cause: a writable open sets the same mark as a write, and `CheckMarks` counts it once the inode has any change. No fix has been tried. The validator could ignore the mark while the content version is
no later than the branch's base, and the first change of the content could drop the marks of ended sessions.

Its expected failure is `test_file_that_a_stopped_host_has_opened_but_not_written_can_be_changed_and_committed`.

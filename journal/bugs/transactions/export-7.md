# export-7: a transaction wrote through a read-only bind mount

**Found by** an independent model-run test.

**Showed as** an overwritten library in a container that had it read-only, beside a writable shot.

**Cause.** The kernel does not check a mount's flag for an ioctl, and only `rowan tree` sent the write probe. The view's name worked in
the writable directory.

**Fix.** Every changing ioctl needs the probe, in `CheckWriteProbe`. A commit is accepted only through the present path of the
transaction's directory. See [path authority](../../path-authority.md).

**Cost.** One more request per call. `rowan transaction` of 0.5 is refused by a newer mount, but a `run` that has begun still ends.
After its directory has moved, a transaction is committed at the new path.

**Test.** `test_command_does_what_the_equivalent_program_does_or_nothing[begin-elsewhere]`, which fails on 0.5;
`test_commit_needs_a_writable_path_without_submounts`; `test_commit_does_not_follow_its_directory_into_a_read_only_mount`.

**Wrong at first.** The first fix accepted a commit wherever the view was shown. An independent check moved the directory into the
read-only library, and committed at the old path.

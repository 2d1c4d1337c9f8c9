# spec-1: a transaction overwrote files below a read-only mount

**Found by** an independent model-run test.

**Showed as** a changed file in `approved/`, a read-only bind mount inside a writable shot.

**Cause.** A view is another tree of the kernel's, without the mounts below the original.

**Fix.** The mount refuses a begin, a commit and a `tree remove` if the caller's descriptor has a mount point below it. See [path
authority](../../path-authority.md).

**Cost.** Each reads the caller's mount table once. Such a directory has no transactions.

**Test.** `test_command_does_what_the_equivalent_program_does_or_nothing[run]`, which fails on 0.5;
`test_submount_is_found_after_a_chroot`.

**Still possible.** Through a writable parent, a container can write to the view of a transaction that was begun outside it. The expected
failure is `test_container_cannot_write_to_the_view_of_its_read_only_directory`.

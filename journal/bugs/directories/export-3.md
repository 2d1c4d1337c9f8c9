# export-3: `tree copy` read outside its container's bind mount

**Found by** an independent model-run test.

**Showed as** a copy of any part of the volume, made by a job that had one shot and no configuration.

**Cause.** The mount resolved `VOLUME:PATH` from its own root, and trusted any inode number as the source.

**Fix.** A source needs a single-use token from an ioctl on a directory that the caller has opened. The command opens `VOLUME:PATH` by
its path in the destination's mount. See [path authority](../../path-authority.md).

**Cost.** A `tree copy` of 0.5 is refused by a newer mount. A source in a second mount must be below a directory that the caller can
list from the destination's, and that has no mount point.

**Test.** `test_command_does_what_the_equivalent_program_does_or_nothing[copy-by-volume]`, which fails on 0.5;
`test_copy_reads_nothing_that_a_mount_point_hides`; `test_copy_by_volume_path_needs_no_listing_of_the_root`.

**Wrong at first.** The first fix took a token for the mount's root and let the shard walk the path. An independent check showed that
this passed mount points, and refused a root of mode 0711.

The second fix let the kernel walk `VOLUME@SNAPSHOT:PATH`, which followed an absolute symlink or `..` to live files. The command now opens
each name with `O_NOFOLLOW`: `test_volume_path_does_not_leave_its_snapshot`.

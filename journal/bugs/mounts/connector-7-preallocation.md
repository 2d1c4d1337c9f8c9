# rsync --preallocate --sparse added a byte

An independent model-run test of the connectors found it.

rsync allocates one byte too many, and truncates only if `st_blocks` shows the allocation. The mount now reports the allocated
length there until the file is closed or truncated.
Only `fstat` does: with `stat` too, the exerciser found that two hosts disagreed.

Test: `test_allocation_shows_in_the_block_count_of_an_open_file` in `test_mount_kernel_state.py`.

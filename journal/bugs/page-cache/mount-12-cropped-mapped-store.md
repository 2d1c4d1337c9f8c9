# A mapped store to appended data was dropped

An independent model-run test of the mount found it after a lock, and after the host's own append. `msync` succeeded.

The kernel crops a write-back to its own size. A lock dropped pages but left that size, and an append raised it only to the
kernel's guess of the offset.

A lock now refreshes the size unless the file is watched, and an append raises it to the end of the committed range. Cost: one
validation per lock of an unwatched, readable file.

Test: `test_mapped_store_to_appended_data_is_saved` in `test_mount_kernel_state.py`.

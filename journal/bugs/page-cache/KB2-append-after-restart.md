# A hidden RWF_APPEND overwrote data after a restart

It was a known issue, which an independent model-run test reproduced.

The successor did not know which sizes the kernel had had, and took every hidden write for an ordinary one.

The range of those sizes is now retained for each writable file. After a predecessor that retained none, every offset counts, so
one hidden write per file may get EINTR.

Test: `test_hidden_append_flag_overwrites_nothing_after_a_restart` in `test_mount_kernel_state.py`.

# Spliced data turned into zeros

It was a known issue, which an independent model-run test reproduced, with `SEEK_END` after another host's truncation.

The reply with the smaller size zeroed the rest of a page that was in a pipe. The page could not be dropped first, because the
kernel would then have ignored the reply. The seek no longer depends on its reply (bug-mount-11), so the page is dropped first.
The watch also lowers the size before the truncation returns, which narrows the other ways in `page-cache.md` to mounts that
poll. None of those was reproduced.

Test: `test_seek_to_a_smaller_end_does_not_zero_a_page_in_a_pipe` in `test_mount_kernel_state.py`.

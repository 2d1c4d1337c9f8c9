# A repeated truncation lost its handle

An independent model-run test of recorded histories found lost appends after a restart of the mount, and EACCES for a file of
mode 0444.

libfuse clears `FATTR_FH` in the message that it decodes, which was the retained one. The successor took the request for
`truncate`.

libfuse now gets a copy. The handle itself survives in a predecessor's message, so the flag is restored from it.

Test: `test_repeated_ftruncate_keeps_its_handle` in `test_mount_kernel_state.py`.

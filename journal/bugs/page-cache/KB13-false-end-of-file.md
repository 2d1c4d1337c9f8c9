# A first copy and a direct asynchronous read reported a false end of file

It was a known issue, which an independent model-run test reproduced, after another host's append.

The kernel answers such a call at its cached size without a request. The mount polled only files on which it had seen certain
calls or flags.

Every file that is open for reading is now watched or polled: see bug-KB12, also for the cost.

Test: `test_calls_at_the_end_have_an_append_that_has_returned_on_another_host` in `test_mount_kernel_state.py`.

# The reply to a write undid the kernel's update for a later truncation

**Found by** reading, after page3-1.

**Showed as** a kernel size of 4,000 bytes, without a bound, for a file that another host had truncated to 100 between the commit
of this host's `write` or `copy_file_range` and its reply.

**Cause.** The kernel raises its size to the end of a write whenever the reply arrives, and the inode still counted as covered.

**Fix.** If a refresh has brought a smaller size during the request, another follows once the kernel has applied the reply.

**Test.** `test_kernel_has_a_truncation_that_overtakes_an_extension`.

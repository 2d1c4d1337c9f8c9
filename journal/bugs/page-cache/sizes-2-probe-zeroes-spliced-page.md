# Lowering the kernel's size zeroes a page in a pipe

**Found by** a model's independent run of the page cache's tests under load.

**Showed as** Zeros in the output of sendfile while another host rewrote the file and this host copied into it: 6 of 9 runs, and
none of 9 with 0.3.

**Cause.** The new refresh of a shortened file drops its pages, and then lowers the kernel's size by a stat. A page that was read
in between, after the file had grown again, was zeroed in place beyond the outdated size.

**Fix.** The kernel is made to ignore that stat's reply if a read has returned data beyond its size, and the refresh starts
again. 12 of 12 runs then passed. Dropping the page again while the reply is pending would deadlock with the reads that wait for
it.

**Test.** `test_copies_of_a_rewritten_file_have_no_zeros_beside_other_local_calls[copy]`.

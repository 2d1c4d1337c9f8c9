# Two tests of the kernel's state fail now and then on an overloaded machine

**Found by** independent model-run repetitions of the mount's tests, with more runnable threads than cores.

**Showed as** zeros in the output of `sendfile` beside a local `fchmod` while another host rewrote the file (also with 0.3, in 1 of 3
runs), and one wrong `access` on a detached mount. On the present code, 8 and 12 further runs passed.

**Cause.** Not established. By reading, a page that is read between the drop and the reply to `fchmod` is zeroed in place, as in sizes-2.

**Fix.** None yet.

**Test.** `test_copies_of_a_rewritten_file_have_no_zeros_beside_other_local_calls[chmod]` and
`test_access_uses_the_current_mode_on_a_detached_mount`. Both stay strict; no deterministic trigger is known.

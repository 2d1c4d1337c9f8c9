# Zeros beside fchmod, and an old mode on a detached mount, on an overloaded machine

**Found by** independent model-run repetitions of the mount's tests, with more runnable threads than cores.

**Showed as** zeros in the output of `sendfile` beside a local `fchmod` while another host rewrote the file (also with 0.3), and
one wrong `access` on a detached mount. Pinning those two tests to one or two busy cores did not repeat either, in 6 and 30
runs. The new tests do: one keeps pages in a pipe for some milliseconds, and the other throttles the gateway.

**Cause.** The reply to SETATTR or LINK can lower the kernel's size, which zeroes the rest of the last page in place. The mount
dropped that page first, but the file could grow and be read again before the reply. And the pause of writes that protects a
permission check ended after fixed times, and ignored a writer that had been answered but had yet to run.

**Fix.** Such a reply repeats the fetch and the drop until no read has passed its size. A pause now lasts for the whole lookup and
check, waits for the answered writers, and takes turns with writes in the order of arrival.

**Cost.** That lookup waits up to 10 s for earlier writes, instead of 0.5 s.

**Tests.** `test_reply_to_fchmod_does_not_zero_a_page_in_a_pipe`, `test_access_uses_the_current_mode_on_a_slow_detached_mount`.

# Open: a paused guest without a hypervisor's clock reads stale data

- **Found by:** the project, as a known issue.
- **Symptom:** For up to 640 ms after the pause, reads are answered under a lease that has expired.
- **Cause:** No clock of the guest shows the pause.
- **No fix is possible** that keeps leases. Up to its next message, a guest whose clocks all stood still has the same state as one
  that was never paused, so it answers a read alike in both. The writer cannot wait for it, because a paused guest cannot be told
  from a dead one. So each read needs a message, which is `--no-leases`.
- **Rejected:** that option as the default of such guests. Without leases there are no watches, so KB12 would then occur without
  any fault: `test_store_to_an_append_that_a_cached_page_lacks_is_saved` loses its store with the option, and saves it without.
- **Test:** `test_lease_expires_while_the_machine_is_paused`, an expected failure with another clock.

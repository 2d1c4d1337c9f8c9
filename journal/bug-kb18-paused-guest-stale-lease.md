# Open: a paused guest without a hypervisor's clock reads stale data

- **Found by:** the project, as a known issue.
- **Symptom:** For up to 640 ms after the pause, reads are answered under a lease that has expired.
- **Cause:** No clock of the guest shows the pause.
- **Fix:** None; no code was tried. Such a guest can learn of the pause only from a message, which is what `--no-leases`
  sends for each read.
- **Test:** `test_lease_expires_while_the_machine_is_paused`, an expected failure with another clock.

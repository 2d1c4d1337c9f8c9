# spec-4: a mount crashes or hangs at the documented minimum `ulimit -v` (open)

- **Found by:** an independent model-run test.
- **Symptom:** At 3 GiB, 900 writes of 2 MiB during a 10 s pause of the gateway crashed the serving process 5 to 8 times, and all got EIO. In one of six runs a
  successor survived, and 383 writes hung beyond `--io-timeout` until the mount was killed. That may be the unexplained hang of
  [stress-13](stress-13-address-space.md).
- **Cause:** A mount aborts if it cannot map a request's slot. In the hang, a worker waited in `StartThread` with 6 MB of address space left. No stack fitted,
  and free slots are never unmapped.
- **Possible fix:** Stop reading large requests near the limit, unmap free slots, and give that wait a timeout.
- **Test:** `test_mount_survives_large_writes_at_the_minimum_address_space_limit`, an expected failure. It is not strict, because the writes must arrive within
  its timeout. It ends at the first crash; the hang has no test.

# tier-9: one store's silent link to a bucket delays reads by 51 s (open)

- **Found by:** an independent model-run test.
- **Symptom:** Reads of that store's share of the objects took 51 s, although two other stores reached the bucket. The promise for one cut link is 3 s.
- **Cause:** The store answers `kWouldBlock` until five attempts of 10 s have failed, and the reader asks no other store after that answer.
- **Possible fix:** Send a hedged request to another store.
- **Test:** `test_read_avoids_a_store_whose_link_to_the_bucket_is_silent`, an expected failure. It is not strict, because a request that times out under load
  goes to another store.

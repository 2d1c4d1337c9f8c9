# tier-6: a stalled put to a bucket gives ENOSPC in another volume (open)

- **Found by:** an independent model-run test.
- **Symptom:** On stores that were 70% full, overwrites in a volume without a cold class got ENOSPC 27 s after another volume's put had stalled, and `gc` freed
  nothing. It was also seen once with a healthy bucket behind 10 Mbit/s.
- **Cause:** The put holds a reservation of the attachment that the shard's compaction also uses. Its watermark stops, so nothing that compaction writes
  meanwhile can be freed.
- **Possible fix:** A generation of its own for the class mover.
- **Test:** `test_stalled_put_does_not_fill_the_stores`, an expected failure. It is not strict, because the put's timeout can free the space between slow
  writes.

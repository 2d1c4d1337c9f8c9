# tier-17: deletions in a full cold class free no space for a long time (open)

- **Found by:** an independent model-run test.
- **Symptom:** With 600 MiB waiting for a full class, the deletion of a third of its files freed nothing for about 80 s. By reading the code, that time grows
  with the waiting data.
- **Cause:** A pass of the `Archiver` ends after 8 failures, and the next continues at its cursor. So it reaches the sparse objects only after all waiting ones.
- **Possible fix:** When the class is full, skip the objects that would enter it, and go on repacking.
- **Test:** `test_deletions_free_space_in_a_full_class`, an expected failure. It is not strict, because the delay depends on the cursor's position at the
  deletion.

# A reused name led to the old volume

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** Under `mount --all`, a write landed in a volume that had just been restored under another name.
- **Cause:** The kernel caches the name for 1 s, and a restored volume answers requests. A gateway without a catalog
  confirmed the old name from its cache. And a lookup that timed out returned the last known volume, which the call's
  next request reached if the outage ended meanwhile.
- **Fix:** A restore under a new name first waits 1.25 s. From feature version 4, the old volume's shard records the
  deletion before the name is reused or the volume renamed. A gateway whose last heartbeat is over 1 s old asks that
  shard, and forbids the kernel to cache the answer. Refusing all names without a catalog would have put the catalog on
  the I/O path. The request that follows a failed lookup fails at once.
- **Cost:** Reusing a name waits for the shard of the deleted volume. During an outage of the catalog, each path walk
  under `mount --all` takes two more validations.
- **Test:** `test_reused_name_leads_to_the_new_volume`, `tests/fault/test_reused_names.py`.

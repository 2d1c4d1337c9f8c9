# shard-2: a meta server never catches up from a leader whose MANIFEST is damaged (open)

- **Found by:** an independent model-run test.
- **Symptom:** After one flipped bit in the leader's RocksDB `MANIFEST`, the leader sent the same files every 5 s, and each attempt left a copy of the
  store on the receiver. `status` blamed the receiver, and the cell stayed at two voters.
- **Cause:** No scrub reads that file. A failed `Import` stops the receiver for at least 100 ms, so it refuses the snapshot of records that the leader
  sends at once, and the next attempt starts with files again.
- **Possible fix:** Remove a copy that does not open instead of failing the member, remember for each receiver that files have failed, and verify the
  manifest in the scrub. None has been tried.
- **Test:** The expected failure is `test_wiped_meta_server_catches_up_although_the_manifest_of_the_leader_is_damaged`.

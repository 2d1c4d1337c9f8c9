# shard-4: the move of one volume fails a write to another on a mount without failover (open)

- **Found by:** an independent model-run test.
- **Symptom:** While an idle volume that had moved before arrived on a shard, a write to another volume of that shard got EIO on a `--no-failover`
  mount, if it had been in progress for 0.7 s.
- **Cause:** `ShardMigrations::ApplyArrivingPage` detaches all gateways of the shard, and without failover a client takes any late `kFenced` as final.
- **Possible fix:** Refuse old generations for the arriving volume alone, or mark this refusal so that the client takes a new generation. None has
  been tried.
- **Test:** The expected failure is `test_move_of_another_volume_does_not_fail_a_write_without_failover`.

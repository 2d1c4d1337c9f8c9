# A move failed writes without failover

- **Found by:** an independent model-run test of the meta servers.
- **Symptom:** A write just after a move gave EIO with `--no-failover`.
- **Cause:** A mutation refreshed its generation once, but met two outdated ones: the old shard's and the target's.
- **Fix:** It refreshes while each refusal is immediate and names another generation.
- **Cost:** None.
- **Test:** `MovesFailNoWriteWithoutFailover`.

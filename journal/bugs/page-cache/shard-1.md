# shard-1: stat showed an old size during this host's truncate

It was found by an independent model-run test. About 3% of the calls missed another host's acknowledged growth.

While a SETATTR of the size is pending, Linux 7.3 shows its own size (inferred from traces). The mount raised that size only for an answer above the
last size that it had offered, although the kernel may have discarded that offer.

An offered size of a closed file now counts as unconfirmed. A notification confirms it before any reply during a truncation, and otherwise before the second
reply with a changed size, because the kernel begins a truncation before the mount sees its request. Waiting for the truncation lost: its thread may not have
applied the reply when the `stat` returns.

By reasoning, a window remains: the other host's whole change falls between the truncating thread's own GETATTR and the arrival of its SETATTR.

Cost: one notification per change of a closed file's size that this host sees twice.

Test: `test_stat_has_another_hosts_growth_beside_a_local_truncation`.

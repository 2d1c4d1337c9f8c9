# review-2 and review-4: a site never recovers from a write error of its maps

**Found by** an independent model-run review of the handling of disk errors.

**Showed as** publishes that hung for good, after a compaction had met a flipped bit, or a flush had lacked a descriptor.

**Cause.** RocksDB refuses all writes after such an error, but only errors of reads made the site reopen its maps.

**Fix.** Every error of a write but a full disk does so too.

**Tests.** `test_site_stages_again_after_it_had_no_descriptors`, `test_site_replaces_damaged_maps_that_no_host_reads`.

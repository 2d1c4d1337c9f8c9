# A second drain filled the stores

**Found by** an independent model-run test of the core.

**Showed as** ENOSPC for all writes and a drain that never ended, after 7 stores at 58% were drained to 5.

**Cause.** The check of a drain counted only the bytes that move, and recoding to a narrower code could use the stores' reserve.

**Fix.** The check [adds the growth](shrink-1-layout-narrowed-on-stale-reports.md), also that of groups that an earlier drain has
closed. Recoding that grows the data leaves the same headroom as recoding to copies.

**Cost.** The drain is refused although a layout without a spare domain might just fit.

**Test.** `test_drain_is_refused_if_the_recoded_data_cannot_fit`. The headroom has no test of its own.

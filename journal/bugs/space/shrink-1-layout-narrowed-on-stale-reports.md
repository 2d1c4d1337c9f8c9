# A shrink recoded data that did not fit

**Found by** CI, as a rare ENOSPC in `test_overwrites_work_after_a_shrink_that_leaves_no_room_for_copies`.

**Showed as** 64 coded groups closed 85 ms after a drain that followed a fast write. Recoding to copies then filled the stores.
It needs an idle machine: 30 runs on a loaded one passed, while a smaller file showed the closing in 3 runs of 3.

**Cause.** The catalog judged the fill by heartbeats up to 0.5 s old, which lacked the latest writes. It also missed the data of
a store that was removed while down. The check of `node drain` used old heartbeats too, and ignored that a layout without enough
failure domains is recoded, and grows.

**Fix.** The fill counts as known only when all data is on active stores, and each has reported with the current topology.
`node drain` waits for the next heartbeats, and adds the growth to the bytes that must fit.

**Cost.** A shrink first moves the data and then recodes it. The drain of a store starts up to 1 s later. The reports do not tell
copies from coded data, so with both kinds a drain that forces recoding can be refused although it would just fit.

**Test.** `test_shrink_keeps_the_layout_although_the_reports_miss_data` and `test_drain_is_refused_if_the_recoded_data_cannot_fit`.

# failback-schedule: a former source's schedule expired snapshots that its new source kept

**Found by** reading, in an independent model-run test of the mirrors, and then reproduced.

**Showed as** a mirror without the `auto-` snapshots that its source still had, after a failback.

**Cause.** A resync makes the snapshots that both volumes have into copies of the new source's. They still counted as the
schedule's own, so each `standby-` snapshot deleted one of them permanently.

**Fix.** From feature version 4 on, a mirror's schedule neither counts nor deletes a copy. It ends when the source deletes its
snapshot, or expires after a promotion. The mirror can so have more scheduled snapshots than `--keep`.

**Test.** `test_schedule_of_a_former_source_keeps_the_snapshots_of_its_new_source`.

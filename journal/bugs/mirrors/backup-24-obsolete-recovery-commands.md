# Undoing a demotion printed an old failover's commands

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** The commands published an old release and restored a revoked grant.

**Cause.** `promote` printed the stored commands, whether it promoted a mirror or undid a demotion.

**Fix.** It prints none for a demoted volume, and from feature version 4 on a demotion deletes them. It also prints as a
comment any stored line that is not a plain recovery command, because a client with a mirror grant supplies them.

**Cost.** None.

**Test.** `test_undoing_a_demotion_prints_no_recovery_commands` in `tests/integration/test_mirror_fidelity.py`.

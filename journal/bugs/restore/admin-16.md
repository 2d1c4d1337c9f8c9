# admin-16: the mirror of a restored source was advised to delete the only copy

**Found by** an independent model-run test.

**Showed as** "the mirror was detached; promote the mirror, or delete it", although nothing was detached.

**Cause.** A missing hidden snapshot was taken for a detachment.

**Fix.** The mirror asks whether the source has ever had that version. If not, it says that the source was restored, and names the new runbook. It costs one call on that error path.

**Test.** `test_runbooks_for_backup_and_restore`.

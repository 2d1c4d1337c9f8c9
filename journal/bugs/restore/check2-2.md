# check2-2: the restore runbook ended by revoking the volume's grants

**Found by** an independent model-run test of the new runbook.

**Showed as** `access revoke` among the commands that the switch back printed.

**Cause.** Step 9 did not say to run the commands of the first promotion, and its test ended before the switch back.

**Fix.** It says so, at no cost.

**Test.** `test_runbooks_for_backup_and_restore` has a grant, and switches back.

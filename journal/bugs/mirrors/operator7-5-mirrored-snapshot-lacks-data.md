# operator7-5: `fsck` passed a mirrored release that lacked a file's data

**Found by** an independent model-run test of the operator's tools.

**Showed as** EIO in a release of a promoted mirror, whose `fsck` reported no loss. The source had lost the file during one update, and a
later update had repaired only the live file.

**Cause.** The check named a file without its data only if that version was the live one.

**Fix.** It also names those that a snapshot or release has, with their versions. Such a snapshot cannot be repaired, and must be deleted.
At first it also counted the hidden snapshot that a promotion keeps for a failback, so `fsck` still failed after the file was replaced
(`test_fsck_names_the_file_until_it_is_replaced`).

**Test.** `test_mirror_omits_a_lost_file_until_its_data_returns`.

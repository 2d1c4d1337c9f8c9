# admin-6: a mirror never got the directory quotas that were set before its cluster's confirmation

**Found by** an independent model-run test.

**Showed as** an unlimited directory after a promotion.

**Cause.** The quota was dropped for a target that could not store it, and later rounds send only changed inodes.

**Fix and cost.** The resend of [admin-4](admin-4.md) includes them. A mirror that was promoted before it cannot be repaired, because only its source has the quotas.
`mirror_never_gets_quota_after_confirmation.sh` needs servers of 0.4, which can no longer be upgraded directly.

**Test.** `MirrorFieldsTest.PromotedRecordsEqualThoseOfTheSource`.

# move10-2: a promotion still took access from a volume in use

- **Found by:** an independent model-run test of the fix of operator9-2.
- **Symptom:** Its commands revoked a pattern that was granted after the promotion of a newer mirror, or replaced a shared pattern
  with the source's, which had fewer rights.
- **Cause:** Newer commands without the grant counted as its revocation even after their promotion. Only revocations were checked
  for other volumes.
- **Fix:** Such commands count only when a promotion is repeated. A grant command that would reduce a shared pattern is a comment.
- **Cost:** The promoted volume then has the pattern's wider rights, until the operator acts on the comment.
- **Test:** `test_pattern_that_was_granted_after_the_promotion_of_a_newer_mirror_stays`,
  `test_pattern_loses_rights_only_if_no_other_volume_needs_them`.

# check6-6: a publisher drops a volume without a grant by a rollback (open)

- **Found by:** an independent model-run test.
- **How it showed:** `publish --drop` was refused, but a rollback to a release without that volume succeeded. A publisher's own release also makes a candidate with that volume obsolete.
- **Cause:** A rollback and an activation check only the volumes of their own release.
- **Attempt:** `PrepareReleaseRequest` also checked the volumes of the current release and of a staging one, which refused both. It was withdrawn, because
  `test_publisher_controls_one_channel_and_exposes_only_what_it_may_read` requires exactly that rollback to succeed, as it does in 0.5. A fix must
  replace that fault test, have the replacement reviewed, and give pipelines an upgrade step.
- **Tests:** `test_publisher_cannot_drop_a_volume_without_a_grant_by_rollback_or_activation`, expected to fail.

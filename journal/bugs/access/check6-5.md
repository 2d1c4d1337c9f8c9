# check6-5: a mirror's copy of a partial release showed a file that was deleted before a path grant

- **Found by:** an independent model-run test.
- **How it showed:** The mirror had the deletion before the grant, yet the vendor read the file below `.snapshots`.
- **Cause:** A mirror goes back to copy a partial release, so the copy has its base's content under a new version. The grant compared only versions.
- **Fix:** A path grant hides every snapshot in `BackupState::passed_snapshots`.
- **Cost:** It also hides those whose base is later than the grant, because the mirror does not record the age of their content.
- **Tests:** `test_mirrored_partial_release_hides_a_file_deleted_before_the_grant`.

# admin-20: a planned switch after a truncation reports later changes (open)

- **Found by:** an independent model-run test.
- **Symptom:** Within seconds of a large truncation, the resync said that later changes were kept in a `before-resync` snapshot, and `snapshot diff`
  listed the file. Nothing was lost.
- **Cause:** The background removal of the truncated chunks goes on in a demoted volume and saves the inode, and the resync takes any inode record for
  a change.
- **Possible fix:** Compare the inode's visible attributes and content version, or finish the removal before the demotion returns. None has been
  tried.
- **Test:** The expected failure is `test_planned_switch_after_a_truncation_reports_no_later_changes`.

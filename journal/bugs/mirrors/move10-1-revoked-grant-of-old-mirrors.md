# move10-1: mirrors that 0.3 had updated last left or restored a revoked grant

- **Found by:** an independent model-run test of the fix of operator9-1.
- **Symptom:** If the outdated mirror was promoted first, the revocation of a pattern was a comment. After an interrupted update, the
  revoked grant was a command, and the current one a comment.
- **Cause:** A promoted volume whose commands have no origin always kept a pattern. An interrupted update advances the time by which
  such commands are compared.
- **Fix:** It keeps a pattern only if its own commands lack it.
- **Cost:** If 0.3 has updated mirrors of two clusters last, promoting one can revoke a pattern that the other has restored.
- **Test:** `test_revoked_pattern_is_revoked_if_the_outdated_mirror_is_promoted_first` in `tests/upgrade`.
- **Open:** The interrupted update; no fix has been attempted. 0.3 records no time for its commands. The expected failure is
  `test_interrupted_update_restores_no_revoked_grant`.

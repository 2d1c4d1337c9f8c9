# move10-1: mirrors that 0.3 had updated last left or restored a revoked grant

- **Found by:** an independent model-run test of the fix of operator9-1.
- **Symptom:** If the outdated mirror was promoted first, the revocation of a pattern was a comment. After an interrupted update, the
  revoked grant was a command, and the current one a comment.
- **Cause:** A promoted volume whose commands have no origin always kept a pattern. An interrupted update advances the time by which
  such commands are compared.
- **Fix:** 0.3 records no time for its commands, so they are [printed only as comments](../../mirrored-settings.md). A first fix,
  which compared the times of the updates, missed the interrupted one.
- **Test:** `CommandsWithoutAnOriginAreRefused`.

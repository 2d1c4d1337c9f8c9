# spec-13: root without `CAP_SYS_ADMIN` lost its permissions under `transaction run`

**Found by** an independent model-run test.

**Showed as** EACCES for an artist's file in a default container.

**Cause.** The user namespace mapped one id, and capabilities apply only to mapped ones.

**Fix.** `run` uses the user namespace of `release exec`, which maps all ids or refuses.

**Cost.** One more `fork`.

**Test.** `test_root_without_the_right_to_mount_keeps_its_permissions`.

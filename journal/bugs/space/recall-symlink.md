# recall-symlink: `volume recall` of a symlink did nothing and succeeded

**Found by** an independent model-run test.

**Showed as** "All data is in the default class" for a symlink to a cold directory.

**Cause.** The path's last name was not followed, and a symlink has no extents.

**Fix.** It is refused. Following it would be a guess, because an absolute target depends on the host's mount point.

**Cost.** None.

**Test.** An assertion in `tests/integration/test_storage_classes.py`.

# A takeover under another client name lost the locks

An independent model-run test of access control found it. The command exited with 0, and changes then failed with EIO.

**Cause.** A session belongs to a client name, which the supervisor did not compare.

**Fix.** The offer has the name, and the successor refuses another. A predecessor of release 0.3 states none, and is not checked.

**Cost.** Changing a mount's client name needs an unmount.

**Test.** `tests/integration/test_grant_changes.py`.

# A takeover kept the old root squash setting

An independent model-run test of access control found it. After `grant --root-squash` and a repeated mount command, root still
read users' files.

**Cause.** The successor used the volume's description from the retained state.

**Fix.** A takeover asks for the volume again, and retains the answer. A restart after a crash does not, since it must work
without the cluster.

**Cost.** One request per attached volume in a takeover.

**Test.** `tests/integration/test_grant_changes.py`.

# export-9: an open transaction outlasted a lockout

**Found by** an independent model-run test.

**Showed as** a user who read new files below `.snapshots` of a view, after a `chmod` of an ancestor had locked that user out.

**Cause.** The view's name worked in every directory, and its `.snapshots` showed every snapshot under the permissions of the view's
base.

**Fix.** A view resolves only where the caller can reach its directory, and it shows no snapshot after its base. See [path
authority](../../path-authority.md).

**Cost.** The name no longer works in unrelated directories. Above the parent, each walk costs a query per level. The first lookup in a
directory takes two more queries, and a snapshot's lookup in a view one.

**Test.** `test_view_does_not_outlast_a_lockout`.

# Only the mount confines a squashed root to `nobody`

It was a known issue, from reading the design. On a mount that began before the grant, root reads other users' files.

**Cause.** A host states its callers' ids, and its root can become any user, so no server can tell them apart.

**Fix.** None is possible on the servers without credentials for each user. So a mount asks its gateway every 5 s, and begins to
squash root once the grant says so. Only a takeover lifts a [confirmed](old-grant-squash.md) squash, because an older gateway's answer never reports one.

**Cost.** One request per 5 s for each mounted file volume that is not squashed.

**Second fix.** `access grant` waits for that interval and a margin of 2 s. It skips the wait only if no covered volume has a session, and
the client had no unsquashed grant for one, so that the commands of a promotion stay fast. The previous grant alone would not do: a mount
outlives a revocation. An acknowledgement by each mount would need a registry of mounts, and hosts of 0.4 would send none.

**Test.** `test_running_mount_has_adopted_a_root_squash_when_the_grant_returns`.

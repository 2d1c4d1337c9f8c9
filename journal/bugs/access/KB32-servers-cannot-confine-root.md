# Only the mount confines a squashed root to `nobody`

It was a known issue, from reading the design. On a mount that began before the grant, root reads other users' files.

**Cause.** A host states its callers' ids, and its root can become any user, so no server can tell them apart.

**Fix.** None is possible on the servers without credentials for each user. So a mount asks its gateway every 5 s, and begins to
squash root once the grant says so. Only a takeover lifts a [confirmed](old-grant-squash.md) squash, because an older gateway's answer never reports one.

**Cost.** One request per 5 s for each mounted file volume that is not squashed.

**Test.** `test_running_mount_adopts_a_new_root_squash`. `test_servers_confine_root_of_an_earlier_mount_to_nobody` is the expected
failure for the first 5 s.

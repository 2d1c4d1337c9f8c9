# A reply with older attributes undid another host's chown

An independent model-run test of the mount's page cache found it. After a `chown` had raced with this host's `fchmod` or `fallocate`,
the new owner got EPERM through the open descriptor, without a bound.

The cause and the fix are those of `bugs/page-cache/page3-1-truncation-reply-undoes-refresh.md`. In addition, an older result no longer replaces
the recorded permissions, and the second refresh forces an update of the kernel. The first version still failed in 2 of 6 runs of
20 s. By the code, an update that was in progress cleared that request, so such an update now repeats its probe; then none of 6 failed.

Test: `test_new_owner_can_change_the_mode_after_overtaking_a_change` in `test_mount_overtaken_replies.py`.

# Under --all, the ACL of a volume's root was stale

Found by an independent model-run test of mounts.

Cause: The kernel cached the reply, because the list of volumes sent no invalidation.

Fix: It sends one, as an attached volume does.

Test: `test_volume_list_shows_current_acl_of_root`.

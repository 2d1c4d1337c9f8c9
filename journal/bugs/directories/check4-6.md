# check4-6: an unrelated mount point refuses a `tree copy` from a second mount (open)

- **Found by:** an independent model-run test.
- **Symptom:** If SOURCE is in another mount of the volume, any mount point in the destination's mount refuses the copy. 0.5 copied. Naming both paths in one
  mount avoids it.
- **Cause:** Since [export-3](export-3.md), `RedeemToken` checks the mount points below the token's directory. It does not know the path from there to a source
  in another mount, so all of them count.
- **Possible fix:** Compare the mount points with the source's path from the token's directory.
- **Test:** `test_copy_from_a_second_mount_ignores_an_unrelated_mount_point`, a strict expected failure.

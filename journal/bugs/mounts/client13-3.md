# client13-3: after an unmount, Samba served the directory beneath the mount point

- **Found by:** an independent model-run test.
- **How it showed:** Until the next probe, listings were empty, and answered writes went to the local disk.
- **Cause:** The server resolved its paths in the host's mount namespace.
- **Fix:** It gets its own, in which each directory is bound onto itself, so that no unmount propagates to it.
- **Cost:** None.
- **Test:** `test_server_does_not_reach_the_directory_beneath_an_unmounted_volume`.

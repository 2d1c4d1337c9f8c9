# export-2: NFS ignored POSIX ACLs

- **Found by:** an independent model-run test.
- **How it showed:** Through NFS, a user whom an ACL denies read and overwrote the file, and an ACL for one colleague opened a private file to its whole group.
- **Cause:** Ganesha 4.3 checks the mode, whose group bits are the ACL's mask, and then opens the file as root.
- **Fix:** A GETATTR of that server gets the mode without the bits that the ACL denies to anybody in the class, and the kernel does not keep that reply. [The design](../../nfs-failover.md#ganesha-or-the-kernels-server) has the attempt with the kernel's server.
- **Cost:** Two more queries for each of the server's GETATTR requests on a live inode with xattrs. On an exported release mount, the kernel no longer caches the attributes of such inodes. Users whom only an ACL admits are still refused.
- **Test:** `test_client_reads_nothing_that_an_acl_denies` compares the server with the mount, for random ACLs.

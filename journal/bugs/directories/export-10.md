# export-10: through NFS, a directory that another host was changing was listed as empty

- **Found by:** an independent model-run test.
- **How it showed:** `ls` and `rsync --delete` exited with 0.
- **Cause:** Ganesha looks up each name that it has read, and fails the READDIR with NFS4ERR_NOENT if one has gone. glibc takes ENOENT for the end of the directory.
- **Fix:** While a thread of the server has a directory open, its lookup of a name in the page that it has just read finds the listed inode, with the page's attributes if that is gone. I first answered EAGAIN in that case, to make the client repeat the listing, but Ganesha then never replied. A restart of the mount between the read and the lookup still gives ENOENT.
  A directory gets an alias node, because the kernel otherwise moved a renamed one back (check4-2, by an independent model-run test; `test_listing_does_not_move_a_renamed_working_directory_back`).
  That test also saw 3 of 11,000 listings fail with NFS4ERR_STALE or SERVERFAULT beside replaced symlinks, against 185 of 1,477 before. Those errors reach the program.
- **Cost:** One page for each such thread, and its listings use no leased names.
- **Test:** `test_listing_is_whole_while_another_host_removes_names`.

# copy_file_range discarded mapped stores to other bytes of its pages

**Found by** an independent model-run test of the clients, with one host and no fault (also in 0.3).

**Showed as** 3 to 15 of 250 stores missing after a successful `msync`.

**Cause.** After the reply, `__fuse_copy_file_range` truncates the whole pages of the range, including those that were dirtied
during the commit.

**Fix.** If an unaligned end may lie in a page of a writable mapping, the mount answers EOPNOTSUPP, and the kernel copies by
writes. It checks again after the commit, and the writes then repeat the same bytes. By the source, a page that is first read
after that reply, before the copying thread has run, can still lose a store.

**Cost.** Such a copy moves its data, and is not one commit.

**Test.** `test_copy_keeps_mapped_stores_to_other_bytes_of_its_page`.

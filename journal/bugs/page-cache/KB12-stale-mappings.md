# Mappings were stale after a write had returned

It was a known issue, which an independent model-run test reproduced: for 0.5 s, and without a bound beside a local writer.

The mount polled, and skipped files that it had written, because it could not tell its own versions from others'.

| Option | Outcome |
|---|---|
| Drop pages before acknowledging a revocation | Reasoned. The commit follows, so a fault in between reads the old data again. |
| Keep the size of an unleased file huge | Reasoned. It breaks SIGBUS, appends and splices. |
| A second lease that is revoked after the commit | Built: `WatchTable`, `InodeWatcher`. |

The writer's reply waits until each watcher has watched the inode again and updated its kernel. A session's own commits revoke
nothing from it, so a new version under an unbroken watch is the host's own. A quiet file needs only its ordinary lease, whose
revocation is acknowledged once a watch is held. A watched file gets no write lease, because a buffered write would notify nobody.

Costs: a write waits for the slowest host that has the file open for reading, and makes each of them validate once. An open for
reading and writing costs a validation. Without watches, polling now also drops pages after the host's own writes.

The first version always waited. Beside `sendfile` loops, each growth searches `/proc` (`page-cache.md`), and 2,000 rewrites
no longer finished in 300 s on a busy machine. So slow updates have a budget per inode, beyond which that host lags.

It also trusted the watch after a cancelled change of its own host, which may still apply and revokes nothing. Such a failure
now starts a refresh: `test_mapping_follows_an_own_change_that_applies_after_its_caller_was_killed`.

A `copy_file_range` that returned 0 after another host had truncated and extended its source was that lag. With a mapped target, the
copy splices its source, so each growth searched `/proc` for 0.5 s on an overloaded machine and used up the budget: about 300 of 350
rounds then returned 0, against none of the 40 before the target was mapped.

Still open: a load from a present page sends no request and pages have no expiry, so a stopped or cut-off mount stays stale. The
expected failure is in `test_mount_kernel_limits.py`.

The loss of a store to appended bytes needs a cached last page with padding. An attempt raised the kernel's size before the drop of
such a page, so that its write-back would include the store. With `--no-leases`, it saved 10 of 10 stores if a poll came before
the `msync`, against none. But it saved none if `msync` followed at once, and 1,526 of 845,740 `sendfile` calls beside another
host's appends then returned the padding as zeros, against none of 114,518. It was undone. In Linux 6.12's source:

- `fuse_page_mkwrite` sends no request, so the mount cannot act between the store and its write-back.
- `fuse_send_writepage` crops the write to the kernel's size, and `fuse_retrieve` crops a read of the page likewise.
- So only a larger size saves the store. That size also shows the padding to every splice, which sends no request for a cached page.

Its expected failure is `test_store_to_an_append_that_a_cached_page_lacks_is_saved`.

Tests: `test_mapping_has_a_write_that_has_returned_on_another_host` and `test_mapping_follows_another_host_beside_a_local_writer`
in `test_mount_kernel_state.py`.

**In 0.5** no page of such a file is dirty, so no store is lost and no update waits for a write-back. What remains is a limit in
`docs/guarantees.md`.

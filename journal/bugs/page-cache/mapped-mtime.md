# mapped-mtime: saving a store replaced a later modification time

It was a documented limit of 0.5, which an independent model-run test reproduced; 0.4 was right. The servers see the write-back of a page as a write.

Before it sets an explicit time on a file that may have dirty pages, the mount now calls `syncfs` on its own mount point and waits for that file's WRITE requests.

| Option that lost, by reasoning | Why |
|---|---|
| Invalidate the pages, which writes them first | A `read` into the mapping would lose its bytes. |
| `sync_file_range` on the file | The close of that descriptor needs the inode's lock, which the SETATTR holds. |
| Let write-backs keep the time | A later store would not change it. |

Cost: such a call saves the stores of all mappable files of the mount. A mount that is detached, or may not read its root, still has the old behaviour.

Tests: `test_modification_time_outlasts_only_earlier_stores`; `test_read_into_a_mapping_is_saved_beside_other_calls` now also sets the time.

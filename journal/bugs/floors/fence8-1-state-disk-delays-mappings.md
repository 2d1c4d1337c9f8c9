# A stalled state disk made mappings miss acknowledged writes

- **Found by:** an independent model-run test of the fences and floors.
- **Symptom:** While a host's state disk stalled, its mapping showed old bytes for 1.5 s after another host's write had
  returned, and a store to such a page was lost.
- **Cause:** Since the fix of connector-3, a page's read or write waited up to 2 s for the flush of the floor. The update of
  the kernel's pages waited for that page, and the other host's write waits for the update only 0.5 s.
- **Fix:** On a file volume, answers wait only until the oldest unfinished flush is 200 ms old. The flush goes on, and the
  copy in shared memory has the floor meanwhile. A block volume has no such update, and still waits 2 s.
- **Cost:** A crash of a mount's host during a flush that takes over 200 ms can lose the floors that wait for it; before, that
  took 2 s. It matters only if the cluster is then restored from a backup.
- **Remainder:** Each dirty page's write still waits for one flush, so a slow disk makes an update exceed 0.5 s with fewer
  dirty pages (KB12). With flushes of 90 ms, 8 pages sufficed. With 120 to 180 ms, 32 left no stale page, because waits then
  reach their limit. The expected failure is `test_mapping_with_several_dirty_pages_follows_another_host_with_a_slow_state_disk`.
- **Takeover:** The same waits were suspected to exceed the 30 s in which a `--write-back` mount must save its files. They do
  not: with flushes of 0.15 and 1 s, a takeover saved 300 files in under 0.5 s.
  `test_takeover_saves_buffered_writes_with_a_slow_state_disk` repeats that.
- **Test:** `test_mapping_with_a_dirty_page_follows_another_host_while_the_state_disk_stalls`.
  `test_change_is_not_acknowledged_before_its_floor_is_flushed` is the expected failure for the cost.

**Since 0.5** a host [fails closed](../../floors.md) instead. The fallbacks, their timeouts and their tests are gone.

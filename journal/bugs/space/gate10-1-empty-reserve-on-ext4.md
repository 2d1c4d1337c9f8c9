# gate10-1: a store restored an empty reserve on ext4

- **Found by:** an independent model-run test of the fix of core7-5.
- **Symptom:** A store that ran as root failed its second restart on a default ext4 that root kept full.
- **Cause:** It restored only the available bytes, which exclude the blocks that ext4 reserves for root.
- **Fix:** If none are available, it writes in 16 steps until ENOSPC. One write of the whole reserve was tried first, and left nothing.
- **Test:** `test_store_restarts_repeatedly_on_ext4_whose_reserved_blocks_are_full`.
- **What remains:** A meta server's startup reserve is not restored in this case; it restarted 4 times nonetheless. The restored
  reserve takes all free space, so a collection just after such a start can fail once.

**Since 0.5** a meta server restores its startup reserve in steps too (`test_meta_server_restarts_repeatedly_on_ext4_whose_reserved_blocks_are_full`).

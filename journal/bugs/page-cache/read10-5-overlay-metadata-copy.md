# A read of an overlay's metadata copy gets EINTR, or loses its bytes in a mapping (open)

- **Found by:** an independent model-run review of the fix of client9-1.
- **Symptom:** The overlay has `metacopy=on`, and a lower file on a live volume has two names and gets a `chmod` in the overlay.
  While a file that the reader has mapped changes, 15% of its reads into a private buffer got EINTR (none in 0.3). Of those into
  another mount's mapping, 6% succeeded without their bytes, as in 0.3.
- **Cause:** `IsOverlayOfNode` compares inode numbers, and the overlay then reports that of the upper file. The read's buffer stays unknown.
- **Not fixed,** and no fix was tried in code. Accepting any overlay file with the request's offset and length would cover it. But most
  reads in a container go through an overlay, so an asynchronous read could be matched with the buffer of an unrelated call.
- **Test:** the expected failure `test_read_of_a_metadata_copy_into_a_mapping_is_saved`.

**Closed in 0.5.** Direct handles refuse `MAP_SHARED`, so this mechanism and its tests are gone: see [shared mappings](../../shared-mappings.md).

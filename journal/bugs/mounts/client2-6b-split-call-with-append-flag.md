# A large write with RWF_APPEND overwrote another host's appends

- **Found by:** a test for the fix of client2-6, which counted the bytes of both hosts.
- **Symptom:** One host appended records of 10 MiB with `pwritev2(RWF_APPEND)` while another appended single bytes. Bytes of
  both were missing. It needs a call that is committed in parts, and a descriptor without `O_APPEND`.
- **Cause:** A request does not show the flag, so the mount inspects only calls whose offset may be the kernel's size. The
  first part had raised that size past the offset of the second, which was therefore taken for an overwrite.
- **Fix:** The end of a request that was committed at the end of the file counts as a possible offset of an append too.
  It is retained, because the serving process may be replaced between two parts.
- **Cost:** At most one more refused commit and inspection, for a write that starts at that offset and is no append.
  Each write at the end of a file without `O_APPEND` stores the file's retained record.
- **Tests:** `test_oversized_call_with_the_append_flag_overwrites_nothing`,
  `test_call_with_the_append_flag_overwrites_nothing_during_takeovers`.

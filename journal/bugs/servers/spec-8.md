# spec-8: a node hangs if the reader of its log stalls (open)

- **Found by:** an independent model-run test.
- **Symptom:** With its standard error on a full pipe, the catalog's leader or a site hung at its next log line. `status` called it silent, and
  advised its replacement.
- **Cause:** Only a client that runs in the background calls `EnableLogWriteTimeout`.
- **Possible fix:** Call it in `serve` and in foreground mounts too. None has been tried.
- **Test:** The expected failure is `test_meta_servers_work_while_their_logs_are_stalled`.

# shard-3: `status --check` succeeds before a wiped store is a witness again (open)

- **Found by:** an independent model-run test.
- **Symptom:** If one meta server and one other store failed within about 1 s of that check, the cell's groups stopped, although two of three of each
  were running. If those two are lost for good, only `meta.ignore_witnesses` ends the outage.
- **Cause:** A leader probes each witness once per second, and `status` reports only a silent majority of them.
- **Possible fix:** Let stores report their witness disk id, and let `status` name each witness whose id is not the listed one. None has been tried.
- **Test:** The expected failure is `test_meta_server_and_store_may_fail_once_the_check_succeeds_after_a_disk_replacement`.

# A write hung beside page faults after another host's truncation

It was a known issue, which an independent model-run test reproduced.

Before a write's growth the mount dropped the padded last page, and again after each fault that had read it. The file never
reached that size, so every fault did.

Short reads now wait from the drop until the reply, and the drop is repeated at most three times if the file is too short. Cost:
in that last case a splice may see padding until the refresh for the truncation has lowered the size.

Test: `test_append_after_another_hosts_truncation_returns_beside_page_faults` in `test_mount_kernel_state.py`.

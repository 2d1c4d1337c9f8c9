# stat had a stale size while this host's truncation waited

An independent model-run test of the metadata service found it.

During a truncation, allocation or copy the kernel ignores every reply, and Linux 7.3 gives `stat` the cached size. A larger size
now reaches the kernel by notification, also for a closed file. A smaller one waits for the end of that call.

Test: `test_stat_shows_other_hosts_changes_while_a_truncation_waits` in `test_mount_kernel_state.py`.

# The audit of 0.5

The slow checks had not run since 0.4. They ran twice: as a rehearsal on `6f942216`, and after the last feature on `1a5e8726` and
`fb564470`, which differ by a small change of a release mount's readers and one test. The machine had 32 cores and a load
average of 50 to 140, and the checks had a low priority, so their wall times say little.

## Results

| Part | Commit | Count | Result |
|---|---|---|---|
| Random seeds between 301 and 5,480 | 2,740 on `fb564470`, 1,040 on `1a5e8726`, 830 on `4fd82768`, 420 on `7c6c9c20` | 5,030 | Seed 1025 failed by a bug of the test, and now passes |
| Safeguard removals | `1a5e8726` | 44 | All caught |
| ASan and UBSan: unit tests | `6f942216` | 1,886 | Pass |
| The same, without `RandomFaultTest` and `ReleaseFaults` | `fb564470` | 1,925 | Pass |
| The same: scenarios and `s3_test` | `4fd82768` | 644 | 6 failed by a bug of their fixture; with the other bucket tests they pass on `fb564470` |
| The same: the leader benchmark with query loops, two waves, the load, the demo | `1a5e8726` | | No report, wrong answer or error |
| The same: the integration tests of buckets and file handles | `fb564470` | 11 | No report; one is an expected failure |
| TSan: the same processes | `1a5e8726` | | No report, wrong answer or error |
| TSan: `runtime_test`, `s3_test` | `1a5e8726` | 133 | Pass |
| TSan: `base_test`, `cli_test`, `commit_test`, `monitor_test`, `runtime_test` | `6f942216` | 331 | Pass |
| TSan: the integration tests of buckets, workers, mount threads and transactions | `7c6c9c20` | 54 | No report; one cannot run under TSan |
| pjdfstest | `1a5e8726`; also with `--write-back --mappable-files '*'` on `6f942216` | 8,798 each | Pass |
| fsx: small, large, `O_DIRECT` and io_uring calls, then a comparison on another host | `1a5e8726`, plain and with mappings; with `--write-back` on `fb564470`; both together on `6f942216` | 23,000 operations each | Pass |
| `tests/upgrade` from 0.4, and the stored data of formats 1 to 4 | `1a5e8726` | 54 | Pass |
| A fresh clone: `make demo`, `make package`, the demo from the tarball; deb, rpm and glibc 2.28 | `fb564470` | | Pass, with a warm ccache |
| Reproducers of 0.4's wrong results | Twice `1a5e8726`, then `fb564470` | 13, three times in a row | Pass |
| Reproducers about releases | `1a5e8726` | 3 | Pass |
| Reproducers of everyday work | `1a5e8726` | 4 | 3 pass |
| Reproducers of 0.3's bugs | `1a5e8726` | 223 | 199 pass |

Not run: the simulation and the other unit tests under TSan, because they have one thread; random seeds under ASan; the whole pytest
suite under either.

## Finds

None was in the product.

| Find | Cause | Fix |
|---|---|---|
| Seed 1025 | A draining store's address led to another node. The checked status counted it as down and so as drained, while its heartbeats reported objects. The refusal of its removal was right. | The injector compares such a refusal with the status that `node drain` reads. An independent tester checked the change. |
| ASan: use after scope in six bucket tests | A loop over a member of a temporary | The fixture keeps the value. |
| The removal `witness-quorum` did not compile | It left a field unused. CI checks only that an edit applies. | Another edit |
| The removal `witness-propagation` was missed | Witnesses now cover its scenario. It matters only if all meta disks are old, and the stores and the commit's gateway are down. | `AllOldDisksTest` |
| `xz-utils` was in no list of packages | The guest kernel's modules need it. Found by comparing the programs that the tests call with apt's closure of the lists. | Listed |
| TSan: races and one `ESPIPE` in `bench render --exec` | Its tasks have their own descriptor tables. TSan assumes one, and so does the pipe to its symbolizer: with `symbolize=0` the error was gone. | None. Under TSan, run the wave without `--recommended`. |
| TSan: no user namespace for `transaction run` | The runtime adds a thread. | That test is skipped there. |

`check_safeguards.py` ran the whole simulation for each removal, which takes hours. Each removal now names its tests, and all 44 took
12 minutes with 2 jobs. 17 are new. One more was tried and dropped: no test fails without the check of a query loop's ticket against the
term. That needs a query loop that pauses across two elections, and the simulator pauses only whole hosts. `specs/read_leases.pml` covers it.

fsx's `-c` drops the caches of the whole machine, which failed unrelated tests of release mounts. Leave it out on a shared machine.
It overlapped most reproducers of both passes, and may have hidden a stale cache from them. So those of 0.4's wrong results, except the one
of a full meta disk, ran twice more without it, and passed.

## Reproducers that fail

They are scripts of earlier reviews, and not part of the repository.

| Reason | Scripts |
|---|---|
| `MAP_SHARED` is refused with `ENODEV` | `dirty_mapping_stops_refresh_of_other_files`, `kb12_mapping_is_stale_after_acknowledged_write`, `kb12_mapping_stays_stale_beside_local_writer`, `locked_writable_mapping_is_not_exclusive`, `many_mappings_are_stale_for_seconds`, `read_into_shared_mapping_loses_data`, `signal_in_outage_gives_efault_for_mapping`, `stat_leaves_mapping_stale`, `stat_of_dirty_mapping_blocks_uninterruptibly` |
| The same, but they do not check `mmap`, and crash or hang. With `--mappable-files '*'` the first two pass, and the others get the second host's `EBUSY`. | `close_succeeds_after_lost_mapped_writes`, `killed_mapping_writer_is_published`, `mapped_store_after_own_append_is_lost`, `mapped_store_under_lock_is_lost` |
| 0.5 does not run beside 0.2 | `kb9_mount_of_old_release_truncates_on_refused_open`, `mirror_grant_succeeds_on_old_catalog`, `old_gateway_starts_after_confirmation` |
| A live mount refuses callers outside its PID namespace | `kb15_two_hosts_win_one_rename`, `kb16_killed_writer_outside_pid_namespace_is_released` |
| Nothing restorable is purged automatically | `kb37_deleted_snapshot_keeps_stores_full` |
| The known issues KB16 and mount-20 | `kb16_crashed_smb_application_is_released`, `umount_in_outage_leaves_processes` |
| Python starts in 25 times its local time on a quiet machine, and the limit is 8; `6f942216` passes. [Caching only names](kernel-cache.md#names-only) raised its waits from 24,000 to 195,000. | `python_start_with_long_search_paths_is_slow` |
| Its timeout of 170 s, in both passes. It passed at a load of 90 on `fb564470`. At a load of 58 it took 95 s, and 0.4 beside it 67 s, with about the same CPU time. | `nbd_discard_queue_fails_with_eio` |
| Its timeout of 100 s, in one of two passes. In four more runs the drain took 66 to 69 s on either commit, nearly all of it one copy through the script's proxy. That the load slowed the proxy further is *reasoned*. | `meta_drain_returns_while_voter` |
| In one of two passes it found no serving process after 0.5 s, crashed, and unmounted below its writers. With that state forced three times, every append applied once. | `killed_takeover_crashes_standby_server` |

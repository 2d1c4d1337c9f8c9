# overload-failures: three tests fail on an overloaded machine (open)

With a load of 100 or more on 32 vCPUs, of which about half the time was stolen. None has been traced or compared with 0.4.

| Test | Failure |
|---|---|
| `test_any_single_full_or_stalled_disk` | A publish took 3.1 and 3.3 s, against a limit of 3 s, in 2 of 6 runs. Both times the disk was meta-1's. A publish has one more round trip than in 0.4. |
| `test_file_of_one_byte_extents_is_read_live_and_released` | EIO in 1 of 3 runs: no leader answered a validation within 1.5 s |
| `test_access_uses_the_current_mode_on_a_slow_detached_mount` | Its child process failed in 1 of 3 runs. That may be a wrong access decision. |

The tests are unchanged.

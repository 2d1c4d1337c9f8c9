# overload-failures: three tests fail on an overloaded machine (open)

With a load of 100 or more on 32 vCPUs, of which about half the time was stolen. None has been traced or compared with 0.4.

| Test | Failure |
|---|---|
| `test_any_single_full_or_stalled_disk` | A publish took 3.1 and 3.3 s, against a limit of 3 s, in 2 of 6 runs. Both times the disk was meta-1's. A publish has one more round trip than in 0.4. |
| `test_file_of_one_byte_extents_is_read_live_and_released` | EIO in 1 of 3 runs: no leader answered a validation within 1.5 s |
| `test_access_uses_the_current_mode_on_a_slow_detached_mount` | Its child process failed in 1 of 3 runs. That may be a wrong access decision. |

The tests are unchanged.

What is known since:

- The access test checks its decisions in the parent, and reports a child's failure only if they were all right. The children only append, and pause
  the gateway for 400 ms of every 401. An append that reaches `--io-timeout` would explain it. It passed 6 more runs at a load of 60 to 90, 3 of them with the
  gateway at nice 19.
- At that load, one run with stalled disks had publishes of at most 0.8, 0.9 and 1.4 s for the meta servers, and of 1.9 s for a site. The further round trip is
  the read of the revision in `CallConditionally`, which keeps a killed command from undoing a later one.
- The test of one-byte extents passed once at that load, in 66 s.

**The EIO is fixed.** The gateway read such a file in pages of 262,144 extents, and a page whose answer took over 1.5 s was asked for again from its start, so
the read never advanced. A page now has 32,768. `ReadProgressesIfTheLargestAnswerWouldTimeOut` shows that with a slow link; the overload itself was not repeated.
A single read of up to 256 KiB still gets its extents in one answer, which gateways of 0.4 depend on.

**Expected failure** for the publish: `PublishOnOverloadedMachinesOutlastsAStalledDiskBriefly`.

# ubsan-1: UBSan reported an invalid vptr in `MakeSystemError`

- **Symptom:** `runtime_test` under UBSan: a member call on an address that does not point to a `std::error_category`.
- **Cause:** A false report. `RepeatsAFailedReloadOfTheCertificate` sets `RLIMIT_NOFILE` to 0, and UBSan needs a pipe to check that a vtable is readable.
  A program of one line that calls `std::generic_category().message` gives the same report with that limit, and none without it.
- **Fix:** That function is exempt from the check. `runtime_test` has not been run under UBSan since.

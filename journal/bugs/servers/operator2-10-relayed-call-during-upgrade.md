# A cut link during a rolling upgrade failed every call

An independent model-run test of the operator's tools found it. A relay of 0.3 made a leader of 0.2 refuse a gateway of 0.2 with
EOPNOTSUPP.

**Cause.** A relayed identity had a flag for "the previous release", which each release read differently.

**Fix.** The flags now name absolute versions, and 0.3 reads them as this build does. While a leader may run 0.2, a relay does not
send the flag that it refuses. A caller behind an earlier relay counts as earlier.

**Cost.** None.

**Test.** `tests/unit/meta/call_relay_test.cc`, `tests/upgrade/check_mixed_releases.py`.

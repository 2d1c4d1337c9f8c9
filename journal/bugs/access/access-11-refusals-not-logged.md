# Refused delegated requests were in no log

An independent model-run test of access control found it. A publish, rollback or snapshot deletion without a grant left no line.

**Cause.** The handlers returned before their log line.

**Fix.** The catalog and the gateways log these refusals.

**Cost.** None.

**Test.** `tests/integration/test_access_records.py`.

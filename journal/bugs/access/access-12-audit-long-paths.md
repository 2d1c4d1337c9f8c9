# `volume audit --path` omitted long paths

An independent model-run test of access control found it. A removal at a path above 4,096 bytes matched no filter.

**Cause.** The record lacked the path's start.

**Fix.** From feature version 4 it lacks the middle. The filter lists every record that it cannot exclude.

**Cost.** A record in a deep tree reads all its ancestors.

**Test.** `tests/integration/test_access_records.py`.

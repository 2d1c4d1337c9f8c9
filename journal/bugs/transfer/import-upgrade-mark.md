# import-upgrade: an import that is repeated across `cluster upgrade` keeps its first mark

**Found by** reading, in an independent model-run test of the imports, and then reproduced.

**Shows as** a blocked publish after this sequence within 60 s: an import is killed, the upgrade is confirmed, and the import is repeated.

**Cause.** Format 3 stores no source in a mark. While its session lasts, the mark equals that of a running import of another source.

**Failed attempt.** An import took over a mark without a source from its own host. A publish then succeeded while another import from
before the upgrade was still running, which is backup-14 (`RunningImportFromBeforeTheUpgradeKeepsItsMark`). The shard has the same
records in both cases, so it keeps the mark, which only delays a publish.

**Test.** `test_import_that_is_repeated_after_the_upgrade_ends_its_mark`, an expected failure.

**Closed in 0.5** ([old versions](../../old-versions.md)). No import of 0.3 can run at feature version 5, so the failed attempt is now safe.
Test: `RepeatedImportEndsAMarkWithoutASource`.

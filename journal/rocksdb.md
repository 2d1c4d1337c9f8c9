# What Rowan assumes of RocksDB

Checked against the source of version 7.8.3, which Debian 12 ships, and against the later release notes. Rowan uses one
column family, no write-ahead log, no ingestion and no range deletions. Only the checks of maps take a snapshot.

| Assumption | Finding |
|---|---|
| A flush without a log is durable and atomic | It holds. `FlushJob` syncs the table and the directory, and then commits by one manifest record. |
| `Flush` returns success only when it is done | Not after a recovery from a full disk: `WaitForFlushMemTables` can leave its loop early. `Sync` also checks the memtable count. |
| Damage is reported as corruption | No. Flipping each bit of a small store found an abort: `ReadTablePropertiesHelper` parses a table's properties before it verifies them, and Debian's build has assertions. `CheckTableProperties` now verifies that block first. |
| An iterator reports every error | Not one at the first block of a table, unless it ignores range deletions: [meta-A](bugs/servers/meta-A-move-drops-records.md). |
| A damaged manifest is an error | Not if its last record looks incomplete: the store opens at an earlier flush. A Raft member compares the checkpoint with its log, and asks for a snapshot. |
| Damage is found without a read | No: only compactions read cold tables. Meta servers now verify one table per second, once an hour. `DB::VerifyChecksum` cannot be interrupted, so closing the store would wait for it. |
| A background error is final | A full disk is retried by RocksDB. Any other I/O error or corruption is fatal, and the owner reopens the store. |

Later versions fix a crash when a store closes during the recovery from a flush error (8.9), and the deletion of the valid
manifest after a failed manifest write (9.5). Either costs one replica a restart or a rebuild.

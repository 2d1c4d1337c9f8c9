# host-2: a reader discarded a silent host's unsaved stores

It was found by an independent model-run test. Another host only read a mappable file while its writer's session had expired. The writer then lost its stores, and
its mount refused all changes until the file was closed.

The reader's shared cache lock deleted the expired exclusive one. From feature version 6 on, a shared cache lock ends no expired lock. The writer reclaims its lock, also while
the reader still has the file open: its changes then get EBUSY after 3 s, so the reader's pages stay right. Stores whose write-back falls into that time are reported as failed.

Refusing the reader's lock lost: after a host has died, nobody could map its files until somebody wrote them.

Cost: a changed rule of the state machine.

Test: `ExpiredWriterOutlastsAReaderAndChangesNothingUnderIt`.

That remainder is open: `msync` fails, and the stores are lost ([check7-3](check7-3.md)). Its expected failure is `test_host_with_an_expired_session_keeps_its_stores_beside_a_reader`.

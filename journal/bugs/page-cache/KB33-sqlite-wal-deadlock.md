# SQLite in WAL mode deadlocked between two hosts

Found by earlier tests; an independent model-run test reproduced the SIGBUS.

Cause: A host waited in a page fault with an exclusive lock that the host with the mapping needed.

Fix: From feature version 4, no other host gets an exclusive lock on a file that one has locked and mapped, and a fault first
waits up to 3 s for other hosts' exclusive locks. A wait without that limit was rejected: two hosts with exclusive locks on
different ranges would wait for each other.

Test: `test_host_with_exclusive_lock_never_waits_for_mapping`.

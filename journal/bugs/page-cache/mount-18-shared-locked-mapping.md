# A locked, writably mapped file was not exclusive

Found by an independent model-run test of mounts.

Cause: Only the faulting process was inspected, and the writer then used a reader's page.

Fix: The processes with locks on the file are inspected too.

Test: `test_locked_mapping_is_exclusive_after_fault_of_reader`.

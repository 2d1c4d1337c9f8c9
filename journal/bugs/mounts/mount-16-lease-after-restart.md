# After a restart, a saved open file could not be renamed elsewhere

Found by an independent model-run test of mounts.

Cause: Only write leases with unsaved changes were retained, so the successor never returned the others.

Fix: Every lease is retained, and a successor returns them all.

Test: `test_successor_returns_lease_of_saved_file`.

# Frequent crashes of a mount stall its writes (open)

Found by `test_runs_beside_crashes_of_the_mount_commit_once`, which therefore pauses for 1 s after every three kills.

With 0.25 s or 0.05 s between the kills of the serving process, 0.4 completed no read followed by an append in 12 s. All ten
appends had applied, once each, 1.5 s after the last kill.

Probable cause: After a restart, a change waits until the previous process's leases have expired (`kLeaseDuration`, 0.8 s), and the
next restart begins that wait again.

Expected failure: `test_appends_complete_between_frequent_crashes`.

# Overlapping mount commands ended a mount and freed its locks

Found by an independent model-run test of the clients.

Cause: A command that got no offer amid another's takeover started a new mount. It won the state directory between two
servers, and replaced the running mount's session.

Fix: A command holds a lock of the state directory until it listens, and connects again after an end of the stream.
Simultaneous commands now take over in turn.

Test: `test_overlapping_mount_commands_take_over_in_turn`.

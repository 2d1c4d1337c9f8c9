# spec-7: a snapshot was purged under a file that had been opened through a fenced gateway

It was found by an independent model-run test. The read got ESTALE.

An open below `.snapshots` waits only 1 s for its pin, and a fenced gateway could not commit one. From feature version 6 on, the creation of a pin on an existing snapshot and the
deletion of a pin commit without a generation. Neither changes data or names an object.

Failing the open lost: a fenced gateway must serve reads.

What remains: an open still succeeds after 1 s without its pin if the shard cannot commit, and the pin follows. A fence of every gateway for longer than the session timeout ends the session
with all its pins.

Cost: a changed rule of the state machine.

Test: `test_file_that_was_opened_through_a_fenced_gateway_keeps_its_snapshot`.

The long fence has an expected failure: `test_open_file_keeps_its_snapshot_through_a_fence_beyond_the_session_timeout`. The open without a pin has no test, because the
purge would have to win a race against the pin.

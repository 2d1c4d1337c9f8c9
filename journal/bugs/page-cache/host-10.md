# host-10: an exclusive creation of a mappable file got EEXIST after a crash

It was found by an independent model-run test.

The successor restored the pending handle with an unknown size, could not probe an inode that the kernel did not have yet, and answered ESTALE. The kernel then
repeated a creation that had committed.

The kernel takes the size in the reply to a CREATE unconditionally, so that request no longer needs a successful probe. It costs nothing.

Test: `test_exclusive_creations_succeed_beside_crashes`.

# Any server could send as an unknown node

It was a known issue, from reading the design. Raft and discovery accepted a node id that the receiver's topology lacked, with any
server's certificate.

**Cause.** A member with an old topology may need a new member's vote, and cannot check that member's name.

**Fix.** A current store, gateway or site may no longer send as an unknown node. An unlisted name with a valid, unrevoked server
certificate still may: refusing it deadlocks a cell whose leader is lost just after a member's replacement (`identity.md`). Only
the holder of the CA's key can issue such a certificate.

**Cost.** A node that is added again under its name retries until its peers have the new topology.

**Test.** `tests/unit/rpc/peer_directory_test.cc`.

**Expected failure.** `test_server_certificate_of_an_unknown_name_is_refused`, with the certificate of a node that a restored
catalog lacks. Refusing such names only while the receiver has contact with the catalog would avoid the deadlock, and was not built.

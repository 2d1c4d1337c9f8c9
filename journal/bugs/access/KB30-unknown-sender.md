# Any server could send as an unknown node

It was a known issue, from reading the design. Raft and discovery accepted a node id that the receiver's topology lacked, with any
server's certificate.

**Cause.** A member with an old topology may need a new member's vote, and cannot check that member's name.

**Fix.** A current store, gateway or site may no longer send as an unknown node. A server that has contact with the catalog
also refuses every request of a server certificate whose name its topology lacks. Without contact it accepts such a name:
refusing it deadlocks a cell whose leader is lost just after a member's replacement (`identity.md`).

**Cost.** A new node retries until its peers have the new topology. One lookup of a name per request between servers.

**Test.** `tests/unit/rpc/peer_directory_test.cc`, and `test_server_certificate_of_an_unknown_name_is_refused`, with the
certificate of a node that a restored catalog lacks.

**Second fix.** The deadlock needs only the methods of `MethodKind::kDiscovery`, so without contact a server now refuses all others.
A node that was added just before the catalog failed is then refused until the catalog is back. A node id in the certificate would not
help: the receiver still cannot know whether the catalog has that id. The test is
`test_server_certificate_of_an_unknown_name_is_refused_without_the_catalog`.

**What has no fix.** Without contact, the vote of a new member and that of a stranger look the same to their receiver.

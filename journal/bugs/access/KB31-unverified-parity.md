# Nobody verified the parity that a host computes

It was a known issue, from reading the design. With a fault in a host's coding, its files became unreadable at the loss of a
store.

**Cause.** On the direct path no server sees all fragments.

**Fix.** Before it uploads, the host decodes a data fragment with both parity fragments, which the blocks' checksums verify. After
a mismatch it writes through the gateway.

That misses a host with another code. So each store also answers the gateway's put with the XOR of its fragment's words. The code
is linear, so these digests must be a code word. If they are not, the host repeats the write with its data.

**Cost.** One decode and one copy of the parity per direct write, and one more pass over each fragment at its store; not measured.
One optional field in the answer to a put.

**Test.** `tests/integration/test_wrong_parity.py`, `DigestsOfAWriteQuorumExposeAnyWrongFragment`.

**What has no fix.** The digest does not stop a forgery, and the commit does not wait for the last fragment. A keyed digest would protect
nothing: a client that forges may as well overwrite its files. [The guarantees](../../../docs/guarantees.md#what-has-no-fix) state it,
and `test_writes_of_a_modified_host_survive_the_loss_of_two_stores` is its expected failure.

# Delegation and grant patterns

A nightly pipeline needed an administrator's certificate, which can also delete every volume. Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Route | A gateway forwards the administrator's request with the client's name. Existing `client.toml` files and firewalls work. A snapshot takes 71 to 80 ms and a publish 158 ms, including the start of the process. | Clients calling the meta servers would need their addresses, the topology and the relay methods. |
| What a publisher may release | Only volumes that it may read without root squash. The catalog checks after resolving defaults and rollbacks, and logs the names explicitly. | Checking the request's own list: an empty list means the channel's volumes, or the volume of the channel's name. |
| Deleting snapshots | The snapshot records its client, and the state machine compares. That also covers the deleted namesake that a deletion would purge. | A name prefix per client is ambiguous, because names may contain every separator. |
| Overlapping patterns | The most specific applies, as a name already overrode `*`. | A union cannot make `show-*-final` read-only. |
| List of certificates | Copies beside the CA's key. | The catalog: `cluster init` and `access issue` work without a running cluster. |

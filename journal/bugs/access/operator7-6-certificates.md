# Three faults of certificates

Reading had suggested the first two. An independent model-run test of the operator's tools reproduced them, and found the third.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A mount kept writing after its certificate had expired. | Only the handshake checked the expiry. | A server closes the link of a client or an administrator then. Links between nodes stay, because their certificates expire together. | `test_mount_needs_a_renewed_certificate_after_the_expiry` |
| A process without free descriptors at its first connection after a renewal kept its old certificate. | It recorded the files' versions before it had loaded them. | It records them after a success. | `RepeatsAFailedReloadOfTheCertificate` |
| `access issue` took a `ca.pem` with CRLF for another cluster's. | It compared bytes. | It compares the serials. | `test_renewal_accepts_a_ca_file_with_other_line_endings` |

**Cost.** A host whose certificate was not renewed stops at the expiry, instead of at its next connection. While its files
are unusable, a process tries to load them for each connection.

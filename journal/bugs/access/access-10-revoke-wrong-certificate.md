# Revoking a wrong certificate reported success

An independent model-run test of access control found it. `access revoke --certificate` accepted `ca.pem` and another cluster's
certificate.

**Cause.** The command only read the serial.

**Fix.** It verifies the signature against the cluster's CA, refuses a CA's certificate, and prints the name and role. `--serial`
is compared with the issued certificates.

**Cost.** A serial that was issued from another copy of the CA's key needs `--force`.

**Test.** `tests/integration/test_access_records.py`.

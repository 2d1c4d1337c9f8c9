# check7-2: `open` gets EACCES after another host's `chmod 644`, while a mappable file is appended to

This bug is open. It was found by an independent model-run test of the fix for [host-7](host-7.md): 4 to 7 of 16 opens after a `chmod 644` were refused. None succeeded after a `chmod 600`.
Release 0.5 refuses too, and then deadlocks.

The cause, by reading: cached writes do not wait for the update of the kernel's permissions, so the kernel discards each probe's reply, and `RunUpdate` gives up after 32 attempts.

No fix was tried. An unbounded wait is host-7's deadlock. A bounded one stalls each append, and may not help if the kernel also discards replies while an extending write is in flight.

Its expected failure is `test_open_beside_appends_has_the_access_that_another_host_has_granted`.

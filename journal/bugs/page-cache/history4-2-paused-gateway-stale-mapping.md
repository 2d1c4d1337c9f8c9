# A paused gateway left a running host's mapping stale

**Found by** an independent model-run test of recorded histories.

**Showed as** up to 1 s of acknowledged writes missing from a mapping (29 of 60 rounds in the test below).

**Cause.** The leader gives a watch up after 0.8 s. The host kept its pages until it had found another gateway.

**Fix.** A file that the host only reads, and that has changed while it was open, loses its pages within 0.1 s of the end of its
watch, and a page read first acquires a new one. The finder's script then had 1 stale load.

**Cost.** A fault in such a file waits during an outage.

**Left, as part of KB12.** Other files keep their pages: otherwise every program that runs from a live volume would stall in each
outage and get SIGBUS at its timeout, and a drop of dirty pages needs the cluster. The kernel's size cannot be withdrawn.

**Test.** `test_mapping_of_a_changing_file_is_not_stale_while_its_gateway_is_paused`.

**Undone in 0.5.** The guard caused mount5-5. A load can only return the page, wait or raise SIGBUS, and it now returns the page (KB12).

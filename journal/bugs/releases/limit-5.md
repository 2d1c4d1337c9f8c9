# limit-5: above 40 MiB of releases, no channel could publish

- **Found by:** an independent model-run test, with 4 channels of 132 releases of 1,024 volumes.
- **How it showed:** A publish of an unrelated channel hung, and `status` said healthy.
- **Cause:** The plan of all releases was one reply, and exceeded the limit on a message.
- **Fix, cost and test:** As for [limit-3](limit-3.md).
- **What remains (limit-5-list):** `ListChannels` of all channels is still one reply. Above that size, the commands that use it fail with "exceeds the limit", and so does a gateway's refresh for reads of releases.

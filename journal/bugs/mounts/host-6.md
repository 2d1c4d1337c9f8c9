# host-6: after a takeover, a write to a mappable file hung for good

- **Found by:** an independent model-run test.
- **Cause:** As in [host-5](host-5.md), a cached handle counted as direct. The mount then dropped the page that the waiting `write` had locked.
- **Fix, cost and tests:** As for [host-4](host-4.md).

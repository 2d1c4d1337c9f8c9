# release3-1: `open` below `.snapshots` waits for a commit

**Found by** an independent model-run test of the fixes of releases.

**Showed as** a read that blocked for `--io-timeout` while the gateway was fenced.

**Cause.** The fix of KB36 waited for its pin without a bound.

**Fix.** The first open waits 1 s, and later ones not at all. The pin follows in the background; until then a purge can end the
read with ESTALE.

**Test.** `test_file_below_snapshots_opens_through_a_fenced_gateway`.

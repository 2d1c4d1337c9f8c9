# host-9: a write got EBUSY after another host's close had returned

It was found by an independent model-run test. It hit 1 to 4 of 500 writes of a host without the pattern.

`close` does not wait for the RELEASE that ends a cache lock. An open waited 3 s for that reason, but a write, truncation, allocation or copy was refused at once.

The client now repeats those for about 3 s. The bound is a count, because a successor replays the attempts from the mutation journal and must reach the last.

Cost: a lasting conflict is reported after 3 s and 20 attempts.

Test: `WriteWaitsForTheEndOfAnotherHostsCacheLock`.

# export-1: through NFS, `current` went back to an old release

- **Found by:** an independent model-run test.
- **How it showed:** After two slow resolutions with publishes between them, the client got the first target again.
- **Cause:** A lookup that takes over 250 ms gets a deferred link. Each had the same node id and generation, and Ganesha keeps a link's target by its handle. Its size was only a bound, so Ganesha also sent bytes of its heap after the target.
- **Fix:** The NFS server waits for the resolution, and gets the link of one release. For any other caller, each deferred link has a random generation. A random node id would have used up the 32-bit inode numbers on a slow host.
- **Cost:** While the server's lookup waits, other walks through `current` on that exporter wait too.
- **Test:** `test_current_is_fresh_after_slow_resolutions`.

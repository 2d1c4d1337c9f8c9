# A site's payload as a cache

A site of 64 MiB with a release of 512 MiB kept the first 48 MiB for ever. Four hosts in turn read one unstaged file of 16 MiB:

| One run each | MiB that the stores sent for each host |
|---|---|
| 0.2 | 16, 16, 16, 16 |
| Now | 16, 0, 0, 0 |

The choices below come from reasoning; the alternatives were not built.

- **One fetch.** A miss waits for the fetch that fills the disk. That fetch is hedged only after 700 ms, so after 150 ms the read
  asks the stores itself.
- **CLOCK, not LRU.** An LRU list needs memory for each of up to 100 million objects. The cursor walks the log's own index, and the
  hashed reference bits take at most 32 MiB. They are lost in a restart, and hits in the memory cache do not set them.
- **Admission.** A fill copies a whole object of up to 4 MiB, so a full site needs a read of 128 KiB or a second miss.
  Replacements are paced to `site.staging_rate`.

Not measured: the log's write amplification under sustained replacement. The index's order is not the segments', so evictions
leave scattered garbage in a nearly full log.

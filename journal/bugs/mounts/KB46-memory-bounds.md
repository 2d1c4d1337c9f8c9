# KB46: memory has no single bound per NBD server or `mount --all`

**Found by** the design notes in [FUSE](../../fuse.md).

**By reading,** both have a bound, but a large one. An NBD server has 128 connections of 64 MiB, or 8 GiB; a shared budget would let a client
that stops reading stall the others. `mount --all` has one `--cache-size` for each busy volume. Both are documented.

**Tried.** With `--cache-size 16M`, repeated reads of 12 MiB in each of 12 volumes left 117 MiB of anonymous memory, against 96 MiB with one
volume. That difference is too small for a test. An NBD server was not driven to its bound. Nothing was changed.

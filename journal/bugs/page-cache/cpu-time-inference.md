# cpu-time-inference: a thread can seem to have run although it has not (open)

[truncation-zeros](truncation-zeros.md) showed that `ThreadProgress` can be wrong on an overcommitted hypervisor. Its fix reads the kernel's size,
which proves only a truncation. These still rest on the inference, and on a reader that `/proc` hides so does a truncation:

- The replies to a write, LINK or SETATTR, which can raise the size over a padded page after another host's truncation.
- The wait for preempted splices before a growth.

Neither has been observed on a real kernel. `/proc` has no other sign of progress for a thread that neither sleeps nor sends a request, and the
kernel's size does not show whether a write's reply is still to come if the file had that size before.

The expected failure `WriterThatOnlySeemsToHaveRunExposesNoPadding` shows the first case in the simulator.

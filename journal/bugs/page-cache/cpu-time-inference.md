# cpu-time-inference: a thread seemed to have run although it had not

[truncation-zeros](truncation-zeros.md) showed that 250 µs of CPU time prove nothing on an overcommitted hypervisor: another CPU updates a thread's time
while its own is descheduled. The waits for the replies to a write, LINK or SETATTR, for preempted splices and for cached names all rested on that.

**Fix.** `ThreadProgress` uses the times that timer interrupts have sampled, which need the CPU to execute. One sample in user mode proves that the thread has
left the kernel. A thread that stays in it needs 20 ms of samples. They come from `taskstats`, or for a process of one thread from its CPU clocks.

| Rejected, by reasoning | Why |
|---|---|
| `utime` in `/proc/TID/stat` | `cputime_adjust` scales it to the CPU time. |
| The counts of calls in `/proc/TID/io` | The read takes a lock that an `execve` can hold while it waits for the mount. |
| A `perf` event that samples only user mode | Debian and containers forbid it without root, and opening one waits for the thread's CPU. |
| Taking the inode's lock after the reply | It proves a write and a SETATTR, but neither a GETATTR nor a splice. |
| Waiting until the thread sleeps | A renderer that has the file open may not for an hour. |

**Cost.** A wait for a thread that loops in the kernel without sleeping lasts 20 ms of its time, instead of one tick.

**What remains** is in `docs/guarantees.md`: without `taskstats`, a thread of a multithreaded process still counts by its CPU time, now 100 ms. A thread that
`/proc` shows asleep also still counts as having passed. It has that state for a few instructions in `wait_event` even if the reply has arrived.

**Tests.** `ThreadProgressTest` and `WriterThatOnlySeemsToHaveRunExposesNoPadding`. The latter was an expected failure in which the stalled writer looked asleep.
It is now runnable with a growing CPU time, as the kernel shows a descheduled CPU. No real hypervisor was made to do that.

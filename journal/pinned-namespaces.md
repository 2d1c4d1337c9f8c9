# Mount namespaces for pinned jobs

## Problem

Each path through `current` is a FUSE request: 1,354 per task of the wave, 45 ms of CPU time, and a factor of 1.5 on a warm wave. On 6,400 busy hosts, a task's
716 `stat` calls took 2.4 s. `release exec` avoided that with a tmpfs in its own mount namespace, but only for root on a host whose mounts propagate.

A namespace is easy to enter. The difficulty is that a job must still see a remount, of the release and of every other volume.

## Options

| For | Option | Verdict |
|---|---|---|
| Any caller | A timeout on `current` | Rejected: unpinned callers share the entry, and no answer may depend on a kernel timeout |
| Ordinary users | **A user namespace** | Built. Its mounts are slaves, so they follow a host that propagates. It ends `sudo` and shows other owners as `nobody`, hence `--no-namespace`. |
| Private mounts | Make the host's mounts shared | Rejected: it changes the whole host |
| | Bind the mount point onto itself, as shared | Rejected: the bind outlasts `umount`, and other volumes still do not propagate |
| | After a remount, link `releases` to `/proc/PID/fd/N` | Rejected: `realpath` reads that link as text, and loops |
| | A thread repeats the host's changes with `open_tree` and `move_mount` | Built for root in 783c9776, and removed. Under load a job read just after a remount, before the thread had copied it, and failed. The job also held every unmounted file system until then, so `umount` returned early. |
| | **Only if the release was mounted in another namespace** | Built. That is a container, which sees no remount anyway. On other hosts with private mounts, walks stay requests. |

- No process can leave a user namespace, and a security module may allow one but refuse its id maps. So a child creates and tries it, and the supervisor joins it afterwards.
- The job's mounts are marked shared, in new peer groups. A nested job then follows its parent through the kernel, also where it could not remove the parent's locked tmpfs.
- The tmpfs is unmounted by descriptor. By path, a late unmount could hit the successor, and propagate to the host.

## The cost of a pin

A scheduler pins each task, so the pin counts against the 45 ms that it saves.

- The mount flushed two copies of its pins, twice per job. No job outlives a crash of the host, so they are now only written.
- `rowan` loads 57 libraries, with 20,000 symbol relocations, before it reads its arguments. `rowan-exec` is the same code with 13 libraries: 5.0 ms of CPU time
  against 26.5 on a busy machine, where `true` took 1.8.
- The end of a namespace waits for an RCU grace period. That is the suspect for a job's exit of 51 ms while the hypervisor stole half of the cores. Not waiting for the inner supervisor would hide that,
  but leave a zombie per task in a container without an init.

## In the benchmark

`rowan bench render --exec` starts a real job for each task, and waits for its exit. Its command is an idle shell, and the task's thread walks from that shell's root
directory, so the checks keep their shared state. Each such thread has its own descriptor table: otherwise every job would inherit, and then flush, the other tasks' frames.

## Who belongs to a job

A job with a namespace needs no inference: its members are those that see its `current`. Without one, the mount searches the caller's
ancestors for a pin, which is exact as long as the pin's root has only members below it, and is alive.

| Case | Option | Verdict |
|---|---|---|
| The caller has earlier children | Exclude processes that are older than the pin | Rejected: their later orphans pass to the same subreaper |
| | Pin only the inner supervisor | Rejected: after its death, members would run unpinned until the outer one has killed them |
| | **Fork a new outer supervisor** | Built, for a caller that has children or is process 1 |
| Both supervisors are killed, and the job has overwritten its tag (KB20) | Refuse to run without a namespace, unless `--no-namespace` is given | Rejected: it stops every job on a host with private mounts, and in a container without user namespaces |
| | Use a namespace on such hosts too | Rejected: the job would not survive a remount |
| | **A seccomp filter that ignores changes of the tagged limit** | Built, for a job that gets no namespace although it has not declined one. It was once rejected because it disables `sudo` for users other than root. The default user namespace does that too, with the same remedy. |

`--no-namespace` still has no filter, so such a job can overwrite its tag. So can a job whose namespace has lost its cover in a remount.

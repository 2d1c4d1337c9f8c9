# What a command in a mount may do

## The problem

`rowan transaction` and `rowan tree` act on a whole tree through one ioctl. The kernel checks nothing for an ioctl but the open, and the
servers know neither bind mounts nor working directories. Independent tests found eleven ways in which a command did what `cp -a` or
`rm -r` could not, or did it to another directory.

## The rule

Authority comes only from a descriptor that the kernel has opened for the caller, by the path as typed. The mount checks it, because
a container can bring its own program.

| Question | Proof | Options that lost |
|---|---|---|
| Is the mount writable? | The write probe, before each changing ioctl. A restart of the mount forgets it, so the command repeats the pair. | |
| Is anything mounted below? | The mount opens `/proc/TID/fd/N`, checks its device and inode, and compares its path with the caller's mount table. | Resolving the table's paths in the volume: the root of a bind mount keeps an outdated name after another host's rename, so the check would pass wrongly. Comparing only names refuses `shot-b/approved` for a mount on `shot-a/approved`. |
| May the caller read the source? | A random token from an ioctl on it, valid once and for 10 s. | Remembering the thread's last ioctl would keep 0.5's command working, but thread ids are reused. |
| May the caller enter a view? | The lookup is in the transaction's directory or its parent, so the kernel has checked the ancestors. Higher up, as in a Samba share's root, the mount checks each directory between and the caller's mount table, in every walk. | Only the parent was built first. It broke a documented use for no gain. |

A view must stay reachable in the conflict that removes its directory. So it also resolves at its first path, and in the last
remaining directory of that path. It can be read and aborted there. A commit needs the present path.

Without `CAP_SYS_PTRACE` the mount cannot open another user's descriptor. It then accepts only a mount table that has no mount point
anywhere in the file system.

## What remains

- Mount points are checked at the begin and the commit, and not in each path walk. If the owner begins a transaction outside a container,
  the same user or root inside can write to its view through a writable parent, also where a read-only mount covers the original. The
  container cannot commit that, but the owner outside can.
- A mount that covers a directory does not hide its past: the parent's `.snapshots` shows it.

## The test

`test_command_does_what_the_equivalent_program_does_or_nothing` builds two equal trees, and a container with random read-only mounts,
submounts, private directories, users, and a working directory that another host replaces. It runs the command in one and `cp -a` or
`rm -r` in the other. Five of its six commands fail on 0.5; `tree remove` passes.

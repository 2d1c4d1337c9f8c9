# Keeping half-written files out of releases

## Problem

Version 0.1 marked a file from its first change until its mount saw the last RELEASE. Four cases ended the mark although
the writing was cut short, and each was reproduced by overwriting the first half of `oldold` and publishing:

| Case | Why the mark ended |
|---|---|
| The writer is killed | The kernel closes its files with the same FLUSH and RELEASE as `close`. |
| `umount -f` | Reading the device fails with ENODEV, as after a regular unmount, and the mount then finished all files. |
| A write fails with EDQUOT | The program closes the file. |
| The host is lost, and another host appends to the file | Any writer's close removed the marks of ended sessions. |

A named snapshot also carried such files into a release without a word.

## Noticing a killed writer

| Option | Result |
|---|---|
| A close during `exit` counts as cut short | Wrong: `cmd > file` ends that way. |
| Pending signals in `/proc/TID/status` | Not tried: a signal that the thread has dequeued, such as SIGSEGV, is no longer pending. |
| `exit_code` in `/proc/TID/stat` at each FLUSH | Exact, but the read takes a lock that `execve` holds while it sends FLUSH for close-on-exec descriptors. |
| The same, only if `/proc/TID/statm` shows no address space | Chosen. `do_exit` drops the address space before the files, and `statm` takes no lock. |

Only processes that have changed the file count. Otherwise every killed worker of a pool would spoil each file that its
parent had open when it forked. The price: if a parent opens the output and its child is killed before the first write,
the empty file counts as finished.

A process that has mapped the file and closed its descriptor sends no FLUSH. It does wait, with its exit code set, while
the kernel writes its dirty pages, so the mount then checks the threads that faulted pages in.

## Forced unmounts

Only an abort through `/sys/fs/fuse/connections` gives ECONNABORTED. A FLUSH after the last write proves nothing, since
any duplicate descriptor sends one. So only RELEASE finishes a file. A RELEASE that a regular unmount overtakes leaves a
whole file marked, which `--accept` repairs; the opposite mistake cannot be repaired.

## Snapshots

Making each mark a versioned record would add two index entries to every file creation. Instead a snapshot stores the
first 256 marks in one record, as it does the volume's usage. Creating files costs the same as before.

## A failed write-back and `mv`

Refusing the rename only while the file is open is not enough. In `cmd > tmp && mv tmp good`, the error of the close at
exit is dropped, and `mv` runs after RELEASE. So the shard refuses any new name for a file with that cause.

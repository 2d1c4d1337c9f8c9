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
parent had open when it forked. A killed process that has only inherited the file counts while that stays empty.

A process that has mapped the file and closed its descriptor sends no FLUSH. It does wait, with its exit code set, while
the kernel writes its dirty pages, so the mount then checks the processes that faulted pages in. Without dirty pages it
waits for nothing, and a pidfd has its status.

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

## SMB clients

When its client dies, `smbd` closes the files with `close` and exits with status 0. So 20 of 32 MiB were released. Samba
itself distinguishes `NORMAL_CLOSE` from `SHUTDOWN_CLOSE`. The options, from the source of 4.17 and of October 2026:

| Option | Result |
|---|---|
| `root postexec`, or the VFS `disconnect` hook | `close_cnum` runs both after it has closed the files, so a publish could fall in between. |
| A VFS module | Its `close` hook does not get the close type. Distributions ship no headers for it, and its ABI changes with Samba's version. |
| `log writeable files on exit` | Only a log line, and only when the process exits: not at a logoff or a reconnection. |
| Interposing `close_file_smb` | Exact, but it is a private function, and it needs `LD_PRELOAD` in Samba's unit. Not tried. |
| The credentials of the closing thread | Chosen. It needs nothing in `smbd`, and the mark precedes the RELEASE. |

`smbd` runs a client's CLOSE under that client's token, whose groups always include the primary one. Before an exit, a
logoff and a tree disconnect it calls `change_to_root_user`, which sets user 0 and no groups. That differs even from a client
that is root.

Three paths close files without that call:

| Path | Sign |
|---|---|
| A client reconnects, and names its previous session | With multi-channel support and SMB 2.1, the new connection moves to the old process of that client GUID, which is still root from the session setup. So `smb-rowan.conf` requires both; with multi-channel support off, the file was not marked. |
| A client reboots and connects to that process, and its old connection ends later | The process has lost a TCP socket since it first changed the file. That also marks a whole file that was open on another connection. |
| An administrator's message: `smbcontrol close-share` or `close-denied-share`, or `net rpc file close` | The call stack; see below. |

`conn_force_tdis_done` and `msg_close_file` close files with the credentials of the last request. The options, of which only
the last was built:

| Option | Result |
|---|---|
| The log line "Closing share" | It precedes the close, but `msg_close_file` logs only at level 10. |
| `TCP_INFO` shows an unanswered request | Also true in the middle of a save. |
| The access time of the process's messaging socket | Change notifications arrive there too, and `noatime` hides it. |
| A module that handles the same messages | It needs Samba's private ABI. The close of a share also waits for pending I/O, so a request can change the credentials again. |
| Unwinding the stack with libdw | Exact, but a new dependency of every host. |
| Scanning the stack for return addresses | Chosen. `libsmbd-base` exports the functions, so it needs no debug symbols. |

A client's CLOSE calls `close_file_smb` directly. The cleanups call `close_file_free`, below `close_cnum`, `file_close_user` or
`msg_close_file`. A scan cannot miss an active call. It can find a stale address and mark a whole file, so it requires two
addresses in the right order. If the stack or a symbol cannot be read, the file is marked. `close-share` has a test; the
other two messages are covered only by reading the source.

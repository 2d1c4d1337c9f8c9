# 32-bit programs

## Problem

Old plug-ins and license tools are 32-bit programs without large file support. glibc gives them EOVERFLOW for any number
that does not fit: the 2^32 free inodes of `statvfs`, a release's 63-bit inode numbers, and the 63-bit hashes that were the
offsets of `readdir`. The report named only releases for `readdir`, but a test showed that live mounts failed too.

ext4 gives such callers shorter numbers. A FUSE request does not say which kind of process sent it, and the kernel shares a
release's cached attributes and listings among all processes. So the numbers must be short for everyone, and must stay
exact for 64-bit programs. The options below were reasoned about; only the chosen ones were built.

## Inode numbers

| Option | Result |
|---|---|
| A 32-bit hash, unique among the nodes that the kernel holds | A million files have about 116 colliding pairs. If the kernel has forgotten one of a pair, `cp -a` can take both for hard links of one file. |
| A counter | A number changes whenever the kernel evicts the inode, and a plain READDIR has none. |
| The volume's own inode number | Two releases of a library would be one file for the dynamic loader. |
| **A 32-bit hash, and a table of every number ever assigned** | 9 bytes a slot. After 7 million, new nodes get 63 bits, so memory is bounded and the result is an error, never a wrong link. |

## Directory offsets

| Option | Result |
|---|---|
| The entry's index | Wrong in a live directory that changes, unless each open directory keeps its cookies, also across a takeover. |
| The top bits of the hash | A listing that resumes between two entries with equal top bits skips the second. |
| The same, but the whole hash for such an entry | Exact, but a 32-bit program fails in most directories of 65,000 entries. |
| **The same, with a small table of those hashes** | Exact. A 32-bit program fails only if two such hashes need one slot, which becomes likely at about two million entries. |

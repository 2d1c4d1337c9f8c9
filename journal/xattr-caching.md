# Xattrs without a round trip per file

## Problem

The attributes say whether an inode has any xattr. With one ACL, or Samba's `user.DOSATTRIB`, every `getxattr` went to a server, also for absent names such as `security.selinux`,
and also on a warm release mount. `ls -l` of 200 files took 8.6 s instead of 0.07 s at 40 ms.

## Options

| Option | Verdict |
|---|---|
| Xattrs in `Attributes` | Rejected: that struct is also the stored inode and a part of every reply, and a gateway would have to filter it for root squash |
| **Releases: with the listing** | Built. A mount already lists each directory at its first lookup, and a site's worker caches the listing. Equal sets are sent once, so a directory with one ACL costs an index per file. |
| **Live volumes: with the prefetch of siblings** | Built. An xattr needs its inode's lease, which a listing does not bring. The list of names and the values follow the lookups in two more batches, and a leased list proves the absence of other names. |
| Snapshots, and what a listing omits | Each answer is cached by content version, so only the first costs a round trip |

## Results

A release mount answers for all listed files with its site killed. On a live mount, a cold `ls -l` of 1,000 files with ACLs sent 2,043 requests before, and fewer than 250 after.

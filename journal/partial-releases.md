# Partial releases and candidates

## Problem

An urgent fix of one asset meant releasing all that had changed since last night. `publish --only` needs a snapshot that the volume
never had, and sites and hosts must keep what they have cached.

## The snapshot

The options were reasoned about, and only the bold one was built.

| Option | Result |
|---|---|
| A hidden [clone](clones.md) of the release | Another volume id, by which hosts key their caches, so they would fetch everything again |
| A branch, with tagged inodes | Other inode numbers, with the same effect |
| A chain of layers that each keep their whole source snapshot | No references to count, but reads and retained garbage grow with each partial release. |
| **A version of the volume with overrides on one real snapshot** | Two reads at most. The next partial release copies the overrides. |

The leader computes the overrides from two frozen snapshots, and appends them to the log. As steps of the state machine, that walk would
have needed stored cursors and counts. It follows the trees at the paths and not the volume's difference, which has the 100,000 other changes.

A difference with such a snapshot is that of the real bases without the overridden keys, plus the overrides. So sites needed no change,
and their balance check verifies each result.

A mirror copies the source's snapshots in the order of their versions, and shows each in turn. With a composite one it would have gone
back to the last release for everything outside the paths. Now it passes that version, and copies it afterwards as it copies any passed release.

## Not splitting a transaction

The directory of a transaction is too coarse, because tools begin at the volume's root. A mark on each inode is overwritten by the next
change. So a commit logs its inodes while an older snapshot exists.

Inodes alone were wrong: a tile that the transaction had created, and that a later `sed -i` had replaced, was in neither snapshot, and the
release got the manifest without it. So the log also has the names, and the directories above them. It also marks
moved directories, because swapping in a staged directory changes no inode and no name below it. Mirror rounds and reverts bypass the log, so after them
`--only` is refused until the next full release.

| Rule | Result |
|---|---|
| 0.5: the result has a change if the inode's content version is at least the commit's | Wrong three times (branch-1, -3, -5). The planner raises those versions itself, and a name has none. |
| On what a transaction has changed, the finished snapshot equals its source or its base | Safe, but too strict by itself. After one transaction over two assets was released, later updates of either could only be released together. |
| The same, and a composite snapshot records the transactions that it has whole | Chosen. A missing record only causes a refusal, so the set can be bounded, and those of 0.5 need no conversion. |

A directory above the paths is released only in part. Refusing whenever its path leads to different inodes in the base and the source would have broken
`rm -r chair; mkdir chair; ...; --only chair/a` for users without transactions. So it is refused only if an unreleased transaction has moved that directory, or
changed something in it.

An inode that the base also has outside the paths could have been copied under a new number. For a moved directory that renumbers a whole tree,
and again at each later partial release. It is refused instead, unless only the file's names have changed. Such a file first kept its content
version with another link count, and mounts, which share an inode between releases by that version, showed the wrong count.

## Candidates

A candidate is a release that ends its staging without becoming current. Hosts see one more readable number, so pins, their reports and
retirement work unchanged, also on hosts of 0.4. A floor rises only by resolving `current`.

An activation is refused as soon as a later release has its number, not only once that is current. Then nothing can replace the base of a
partial release between its numbering and its activation, so it is built again only before it has a number, and never while sites stage it.

# The default release

## Problem

No system call says that an asset is complete. Four releases of Rowan inferred it from open files, signals and exit codes, and each inference had a counterexample: a tool that
fails between two tiles looks exactly like one that has finished. Transactions solve it, but only for those who use them.

| Option | Verdict |
|---|---|
| A quiet period, or more inference about writers | No timer can tell a failed tool from a finished one. |
| Require transactions by default | Every NFS and Samba user, and every unmodified program, would get `EROFS`. |
| A setting for each volume, off for upgraded ones | The volumes that exist would keep the unsafe default. |
| Refuse at the publish, unless somebody has declared the state complete | Chosen. No write is refused, and a failed tool fails the nightly job instead of the night's frames. |

## Mechanism

The shard keeps the latest 32 changes outside a transaction or import in the volume's header, each with its version, and only once the volume has a named snapshot. A table
of all of them would cost a write for each mutation, and a comparison with the last release would grow with the change and could not tell who made it.

The check is a part of the hold, so no change can fall between it and the snapshot. The catalog supplies the released snapshots, because only it knows which snapshots became
releases: one of a cancelled publish or of a candidate declares nothing. A change is refused if its version is above the newest of them, so nothing has to be reset.

An import's changes are not recorded while its mark exists, since the mark blocks the publish. Accepting the mark is recorded. `import` used to create missing parents before its mark,
which would have counted; it now does so afterwards.

Changes before `cluster upgrade` were not told apart. A volume that has any since its last release is refused once, unless it requires transactions.

## What remains

A person can still declare too early. At first, "y" on a terminal also published what others had written while the question waited; the command now checks again, and asks again if the
list has changed. A change between that check and the snapshot is still included. The `release publish` of 0.5 does not ask for the check, so a client that has not been upgraded publishes as before.

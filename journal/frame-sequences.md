# Read-ahead across frames

## Problem

A player reads one frame after the other. Each began with a lookup and a read-ahead of 1 MiB that had to grow, and nothing was in flight between two frames.

## Options

| Option | Verdict |
|---|---|
| The next files of the listing, as for small files | Rejected by reasoning. A listing is in hash order and needs the directory's lease, and a farm creates frames in no order, so inode numbers do not help. |
| The next names, by the last number of the name | Built (`SequencePrefetcher`). It learns the step, so playing backwards or every second frame works. |
| A longer first read-ahead for every file | A program that reads a header with a large buffer would fetch 4 MiB. Built only as a credit that each completely read file earns. |

The first version took the width of the number only from a leading zero, and so lost a sequence that went down from 1000 to 0999.
In a wave whose tasks run in step, a compositor looks up a frame that does not exist yet for a third of its frames.

On an idle machine, 50 frames of 13 MB took 0.91 s before and 0.60 s after, and 1.05 s on MooseFS (one run each).

# Import, export and fsck

## Problem

Loading a million small files through a mount costs several serial round trips per file. Import and export must keep
thousands of files in flight, resume after a kill, and never let a partial file pass for a complete one.

## Options (reasoned about; only the chosen design was built and measured)

| Question | Chosen | Rejected |
|---|---|---|
| Structure | One copier over a `TreeInode` interface with a local and a volume side | Two copiers: walk, hard links, resume and bounds twice |
| What marks a complete file | Its modification time, set last, after `CloseFile` | A journal file: state to lose, and wrong once the target changes. Comparing content: reads everything |
| New files | Created under their name | Temporary name and rename: a fifth mutation per file. `MarkImport` already blocks releases |
| Changed files | Temporary name, which is a hash of the name, then rename | In place: readers see a mix, and an export would write through a hard link to a file outside the destination |
| Only the mode or owner differs | Copy again | `chmod` in place: the same escape through a hard link |
| Local system calls | Worker threads, up to 64 calls per hop | Inline: one slow NFS call stalls all. One hop per call: 160 to 440 us each (runtime.md) |

`CloseFile` and `SetAttributes` are not sent together, because concurrent mutations apply in any order: a kill between
them could leave a file that every rerun skips and that blocks releases forever.

## Measured

100,000 files of 1,000 bytes in 200 directories; a local cluster of 3 meta servers, 4 stores and 3 gateways. The machine
had 32 cores and a load average of 145 from other work, so the rates are lower bounds.

| Run | Files/s | Peak memory |
|---|---|---|
| Import, 3 runs | 4,141; 3,571; 2,933 | 104 MiB |
| Import again, nothing changed | 12,200 | 128 MiB |
| Export to tmpfs, 2 runs | 7,232; 7,760 | 68 MiB |

An import cost about 58 us of CPU per file in the client (all threads), 37 us in the gateway and 40 us in each meta
server. One event loop at 40 us per file bounds an idle machine at about 25,000 files/s; that was not measured. A file is
4 mutations (create, write, close, set attributes), so the next step is a write that also closes the file and sets its
times, which would halve them.

## fsck under concurrent change

A missing copy can be a third copy in flight, an object that died after it was listed, or a placement group that moved.
So a suspect is inspected up to 3 more times with a fresh topology, and is lost only if every holder answered, the holders
did not change, and the shard still references it afterwards. A store that does not answer is a separate result.

Wrong guess: the first test damaged a store's log while it was stopped, and expected a damaged copy. fsck found none,
presumably because recovery drops a bad record in the log's tail and repair replaces it. The test now damages a running store.

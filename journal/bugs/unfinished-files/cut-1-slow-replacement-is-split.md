# A cut fell between two renames on a loaded cluster

- **Found by:** a repeated run of connector-10's case under load: 1 of 258 releases lacked the file.
- **Cause:** the 0.3 s for a replacement began when the leader admitted the removal, so they included its commit and any stall
  of the host. A new leader, or the target of a move, also knew no earlier removal. Which of these hit that run is not known.
- **Fix:** the time begins when the commit has ended. After a rename to a longer name with the same beginning it is 1.5 s, unless
  the name is bound again. A new leader neither drains nor holds for 1.5 s.
- **Cost:** a publish takes up to 1.5 s more after such a rename, an election, or the arrival of the volume at a shard.
- **Limit:** a program or host that pauses for longer looks like one that has only removed the file. No promise covers it: the manual states both times.
- **Test:** `PublishDoesNotCutBetweenTwoRenamesOfAStalledHost`, `PublishDoesNotCutBetweenTwoRenamesAtDifferentLeaders`,
  `TimeForAReplacementBeginsAfterTheCommitOfTheRemoval`.

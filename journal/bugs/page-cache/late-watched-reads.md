# late-watched-reads: histories on starved hosts have late copies and mapped reads (open)

Five of six histories under overlapping faults, on commits 3eb4825c to c782dba4, ran on 4 or 5 cores or beside a load average above 100. Each had 17 to 146
`sendfile` calls or loads from a mapping that missed an acknowledged write; the last had 66, of which 4 were loads. The sixth had none in
362,304 calls, and two runs that only checked watched files had none in 7,015 reads. No `read` was stale.

`docs/guarantees.md` allows these calls to be late while a mount is starved, and at the end of a growing file. That is the likely cause, but the
records do not prove it, and the watches had just been changed. There is no test. Next: record each mount's lease expiries, and require one for each late read.

# Validations in two round trips

A validation took three round trips in a row: host to gateway, gateway to leader, and leader to followers. Between machines
that is 6 to 10 ms, for every call in a directory that several hosts change.

| Option | Result |
|---|---|
| A leader lease | Rejected: a paused leader's clock would decide whether a read is fresh. |
| Followers answer reads | Reasoned: a follower learns of a commit one message late, so a busy shard's reads would wait for that. |
| The gateway asks the followers for their terms while it asks the leader | Chosen. |

The leader returns its voters with their disk ids, and its term. If it and the voters that report exactly that are a majority,
no later leader was elected before the read arrived, since a majority would have voted in a later term. A member that is
recovering from a restart reports nothing (I15). Otherwise the gateway asks again with the leader's own round, and does not poll
for 5 s.

In the simulator, 2,000 queries in a row take 1.61 ms each without polls and 1.20 ms with them.

A leader's round is shared by all gateways, and a poll is not. So the leader allows polls only below a quarter of its batch limit
(reasoned, not tuned). A lease outlasts the read that was polled for, so a batch that can get one takes the leader's round.

A poll first asked every follower: 28 calls per render task. It now asks only as many as a majority needs, and the rest once those have taken twice as
long as the leader, after which the next poll starts with another follower. A late request is as valid, since it too follows the read's arrival. The
price is the wait for one given follower instead of the faster of two.

The safeguard removal `term-poll` counts every follower that answers, whatever its term.

## A regression that did not repeat

One comparison had cold reads of small files at 0.73 of 0.4 with 16 processes, and the poll of one follower was suspected. It is not on that path: every answer
there is leased, and so takes the leader's round. CPU time, context switches and system calls were also alike. That workload lasts 50 ms. Files per second on an idle VM:

| | One process | 16 |
|---|---|---|
| 0.4, eight runs | 1,592 to 2,019 | 4,779 to 5,719 |
| 0.5, five runs | 1,613, 2,355, 2,088, 1,630, 2,024 | 2,679, 5,231, 4,910, 5,333, 4,726 |
| With [a task's leases](task-exchanges.md) | 2,220, 2,754, 2,759, 1,670, 1,432 | 4,154, 5,546, 4,714, 5,248, 4,085 |
| `tools/benchmark.py --only file`, once: 0.4; that build | 2,122; 2,322 | 4,517; 4,974 |

The medians with 16 are 0.95 and 0.91 of 0.4's, inside a spread that also contains 0.73. No cause of a smaller loss was found.

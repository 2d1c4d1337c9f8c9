# KB44: writes failed under overload

**Found by** an aging benchmark ([read path](../../read-path.md)), whose sessions reached the bound of 16,384 results. Clients now wait below that
bound ([slow nodes](../../slow-nodes.md)).

**Not reproduced.** `rowan bench load` wrote to a new volume of 64 MiB through one gateway, with all nodes on two cores of a busy machine.

| Offered | Sessions | Duration | Done per second | Longest wait | Errors, wrong answers |
|---|---|---|---|---|---|
| 16,000/s | 64 | 20 s | 15,228 | 1.5 s | 0, 0 |
| 50,000/s | 4 | 40 s | 18,099 | 29 s | 0, 0 |

Not tried: an aged volume, changes of gateway under overload, and the one test of the bound of 3 s that took 3.4 s. There is no test.

# Cache groups

With 160 hosts per site, a cold wave's reads queue in the sites' network. Hosts of a group therefore read a block from its owner.
A peer costs a hop and a verification, so a host uses one only while its site answers slowly. A tracker has not been tried.

Tasks per second on the farm slice, with `--write-back`. The VMs differed, so only figures within one row compare.

| Question | Result |
|---|---|
| Does sharing pay without prefetching? | 46, against 34 to 36 without sharing |
| May hosts guess through peers freely? | No: 38, against 46 without prefetching. Hosts sent 85 MB per task. |
| Is pacing by the site's spare capacity enough? | No: 26 in one run, against 63 with a limit on guesses through peers |

So owners guess only while their site answers at once, and a host guesses through peers only after repeated misses. The two rules
were not measured separately. What remains is about 750 serial misses in a first task, and the hosts' CPU time.

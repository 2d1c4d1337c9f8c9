# The whole farm: the wave, a release, the peak load and faults

## Question

[A quarter of the farm](quarter-farm.md) ran every step without a wrong answer, and [the wave](farm-wave.md) has run with 6,400 hosts. Neither shows
what grows with the number of servers under the peak load: each gateway's objects and reads spread over four times as many stores, one leader has
120 links, and a fault moves thousands of sessions at once. With 6,400 hosts, 120 gateways, 120 stores and 40 sites on one volume:

1. Is the cold wave at least 80% of linear, against a twentieth of the farm with the same cores per host and role?
2. Does a release reach every host within 2 s of its activation, beside transactions and with a site down?
3. Does one volume carry 1.5 million reads and 150,000 writes per second, with which latency, and which resource ends it?
4. How long does that load stall when a gateway pauses, the leader loses power, a minority is cut off or a rack is destroyed? Is anything that was
   acknowledged lost when all servers lose power?

A machine of this test bed sends about 30,000 packets per second, whatever its cores, and the quarter's machines with two gateways had reached that. So
each gateway gets its own machine. The smallest cluster with those counts has 243 machines and 1,004 cores. The twentieth runs first, on 15 of them, and
rehearses the scripts.

| Machines | In the twentieth | Cores each | Each runs |
|---|---|---|---|
| 3 | 3 | 8 | A meta server |
| 120 | 6 | 3 | A store and a gateway, in 8 racks (6 in the twentieth) |
| 20 | 1 | 6 | 2 sites |
| 100 | 5 | 5 | 64 hosts |

# A quarter of the farm: releases, the peak load and faults

## Question

[The wave at full size](farm-wave.md) ran neither the peak load nor a fault of a whole machine. One machine cannot show either: its 32 cores
run the load and the servers, a killed process still resets its connections, and its page cache survives. With 1,600 hosts on one volume:

1. Does a release reach every host within 2 s of its activation, during a cold wave, with transactions in progress and a site down?
2. Where do the 180 ms of an exchange with the leader go, now that each wait has a histogram?
3. What rate does one volume carry through 30 real gateways and stores, and which resource ends it?
4. How long does that load stall when a gateway pauses, the leader loses power, a rack is destroyed or a minority is cut off? Is anything
   that was acknowledged lost when all servers lose power?

The smallest cluster with a quarter of the hosts and servers, and the full-size run's load per machine, has 60 machines and 242 cores.

| Machines | Cores each | Each runs |
|---|---|---|
| 3 | 8 | A meta server |
| 15 | 4 | 2 stores and 2 gateways, in 5 racks |
| 10 | 3 | A site |
| 32 | 4 | 50 hosts |

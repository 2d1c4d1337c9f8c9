# Rate limits, and who causes the load

## One limit for many servers

A farm's 6,000 hosts share one client name, and reach 120 gateways and 40 sites.

| Option | Verdict |
|---|---|
| A limit per server | Reasoned: the operator's number would mean between 1 and 160 times as much. |
| The limit divided by the server count | Reasoned: a client with one host would get 1/160. |
| Hosts limit themselves | Reasoned: those of version 0.1 would not. |
| Refuse requests above the limit | Reasoned: every refusal costs a retry, and after 2 s a failover. |
| Heartbeats carry each server's usage, and bring back the others' sum | Kept. The catalog logs nothing, and a server without it keeps its share. |

Requests wait before admission. Inside it, their wait would count as latency and shrink the limit of all other hosts.

A read is charged its requested length, and refunded what it did not return. With a burst of 0.1 s, refunds overflowed the
bucket, and short reads got 90% of a byte limit. The burst is now 0.25 s.

One run on a busy 32-core machine, with 1,001 limits and 30 gateways, which is ten times the default:

| Measurement | Result |
|---|---|
| 640 connections under a limit of 5,000 requests/s, in successive seconds | 29,392, 5,377, 5,039, 5,403, 5,039, 5,141, 5,051 |
| `limit set`; `limit list`; `top` with its interval of 1 s | 0.53 s; 0.03 s; 1.09 s |
| 100 MiB written and read through mounts under 20 MiB/s, with 3 gateways | 4.7 s and 5.4 s |

The first second overshoots, because every idle server may use the whole limit until its next heartbeat. A smaller idle
share would slow down a client that is far below its limit, each time that it starts.

## Hosts and users

| Option | Verdict |
|---|---|
| The connection's source address | Reasoned: containers and NAT share one, and operators know names. |
| Mounts report counters per user | Reasoned: they include cache hits, which load no server, and lag by an interval. |
| The host name in the handshake, and the user id in a header field that requests did not use | Kept. The id follows the task, so read-ahead counts for the user who caused it. |

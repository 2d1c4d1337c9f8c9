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

## Limits per host and per user

They are further keys of the same table, `host:NAME` and `user:ID`, so no stored format changed, and the servers divide them
as they do a client's. A client name cannot contain a colon. All options were reasoned:

| Question | Choice |
|---|---|
| 6,000 hosts, but 1,024 limits | `host:*` is a default. A server creates a host's buckets at its first request, and drops them after 60 s of silence. |
| Every heartbeat's answer had every sum: 6,000 hosts x 160 servers, twice per second | A server gets the sums of only the hosts that it has reported. Users and clients spread over all servers, so all of theirs are still sent. |
| A connection had one queue, so one limited user would stall a shared workstation or a Samba server | While any user has a limit, a connection has a queue per user. |
| A buffered write had the user of whoever flushed it, and none for the timer, so a slow writer escaped | Each piece keeps its writer's id. |

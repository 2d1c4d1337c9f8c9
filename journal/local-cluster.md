# Starting and stopping a local cluster

`rowan cluster up` is the base of the demo, of every integration and fault test, and of scale tests with hundreds of
nodes on one machine. It has to be fast, safe when many clusters start at once, and right about which nodes run.
The options below were reasoned about, not built side by side. Only the figures at the end were measured.

## Is a node running?

| Option | Problem |
|---|---|
| `kill(pid, 0)` on the pid file | True for a zombie (a container's first process often reaps nothing) and for a reused id |
| Compare `/proc/PID/cmdline` | Depends on how the path was spelled; empty before the process has released its port |
| **A POSIX lock on the pid file, held by `serve`** | None of these; `F_GETLK` also names the owner |

A process that was just sent SIGKILL still holds the lock, so `cluster up` checks again on every poll, and `serve`
retries a busy lock for 5 s. `cluster down` signals and waits through a pidfd.

The catalog needs 3 s to mark a node as down, so after a quick kill and restart it reports "healthy" before the new
process listens. `cluster up` therefore also requires a heartbeat that is younger than the process that it started.

## Free ports

Binding port 0 gives an ephemeral port, which an outgoing connection can take while the node is stopped. Probing a port
and closing it races with other clusters. Chosen: bind a random port below the ephemeral range without `SO_REUSEADDR`,
set the option afterwards, and keep the socket until the cluster is healthy. Another reservation's bind then fails, and
the node's own succeeds. One gap remains: a new cluster can draw the port of another's stopped node (1 in 22,768 per
pair). One loopback address per cluster would close it, but tools expect 127.0.0.1.

## Who may format a voter

A flag in `node.toml` would survive the loss of `data/`, and an empty disk would then vote (I15). The permission is a
marker inside `data/` instead, which the first successful start removes.

## Cache sizes

Fixed defaults are too small for a real gateway or too large for 170 nodes on one machine. `cluster init` cannot know a
remote machine's memory, but it does know how many nodes share each host. It records that count, and each node takes a
third of its machine's memory divided by it.

## Mistakes

- An empty `DIRECTORY` argument, as from an unset shell variable, became the prefix of `/nodes` and wrote a cluster into
  the root directory. Empty values are now a usage error for every single-valued parameter.
- A group call that timed out reported its last attempt, which the deadline had cut to 0.4 ms, and so hid a certificate
  error behind "no response". It now keeps the previous attempt's error.
- CLI11 splits an argument such as `[a,b]` even after `--`, which would corrupt the command of `release exec`. Such
  arguments are now marked so that it leaves them alone.

## Figures

Single runs, on 32 vCPUs that other work kept at a load average of 40 to 60.

| | |
|---|---|
| First `cluster up`, 13 nodes | 1.2 s; 2.0 s confined to 2 cores |
| First `cluster up`, 170 nodes (120 gateways, 40 sites) | 4.5 s; then 777 MiB of memory (PSS) and 64 MiB of disk |
| `cluster down`, 170 nodes | 0.5 s |
| The demo on 2 cores, sampled every 4 s | at most 758 MiB resident and 507 MiB of disk |

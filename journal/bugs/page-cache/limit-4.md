# limit-4: a mount with many open files keeps stale mappings (open)

- **Found by:** an independent model-run test.
- **Symptom:** With 100,000 open files and one restart of the gateway, mappings missed another host's writes for 3.5 to 23 s, depending on the free cores. The
  promise is 1 to 2 s. With about 600,000, this was seen once without a fault, and did not end in 6 minutes.
- **Cause:** After a loss of all covers, `RefreshUncoveredInodes` queues a refresh of every open inode, each with a kernel update of about 0.2 ms. A changed
  file waits behind them without a cover, so its writer does not wait. The case without a fault was not traced; it probably begins when the holder's share of
  the lease table is full.
- **Possible fix:** Skip the update if the version is unchanged, batch the queries, and refresh files with cached pages first.
- **Test:** None. Only a large run shows it: 100,000 open files on a mount that is limited to two cores.

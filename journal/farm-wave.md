# The wave at full size: where its time goes

## Question

One machine holds about 1,000 mounts, and the largest wave so far had 1,600 hosts. With 6,400 cold hosts on one shot volume,
120 gateways, 120 stores and 40 sites: which phase of a task takes longer than the hardware needs, are the machines busy or waiting
meanwhile, and why are the last hosts last? 50 hosts on one machine cannot show that. There the cores and the one disk are the limit,
and no server has more than 100 connections.

The smallest cluster with those counts has 231 machines and 896 cores. A host needs 145 MB after two tasks, so 50 share 16 GiB.

| Machines | Cores each | Each runs |
|---|---|---|
| 3 | 8 | A meta server |
| 60 | 4 | 2 stores and 2 gateways |
| 40 | 3 | A site |
| 128 | 4 | 50 hosts, each with a release mount and a mount of the shot volume |

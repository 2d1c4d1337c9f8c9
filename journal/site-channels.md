# Sites that carry some channels

## Problem

Every site staged every channel, so a cloud site for one show paid for the disks and the traffic of all shows, and its slow link delayed every publish by up to 10 s.

## Where the limit lives (reasoned; tested in simulation)

| Option | Verdict |
|---|---|
| The site's own configuration, reported with its long poll | A new leader does not know the limit of a dead site, and gateways, which also list the sites for hosts, know none. |
| The topology | Chosen. The catalog, every server that lists sites, and the commands all decide from the same record. |

The site itself never reads the limit. Its plan omits the channel, so it drops those releases and refuses them as it refuses any that it has
not staged, and a host with an old list of sites fails over. The filtered list only saves that round trip.

## What a shorter plan broke

- A site answers ESTALE for a view that a fresh plan omits, because that proved its retirement. A host on a site that had just dropped its channel would have
  lost open files. So the plan also lists the excluded releases. A flag "this site is limited" was simpler, but a retired view would then wait for `--io-timeout`.
- Two channels can release one snapshot. The site checks a read against the channels that it has staged, and would have denied a host of the other one.
- Host sessions expire only while some site runs. With the one site of a channel down and others up, its hosts' releases would have been retired, so that
  clock now stops per channel.
- The fan-out's two roots are now among the channel's sites. Otherwise a site waits for a peer that never stages the release.

A channel that no site carries is activated at once, as in a cluster without sites. Its mounts fail with that reason, and `status` reports it.

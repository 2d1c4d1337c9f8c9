# A switch back could not recover a release that had dropped a volume

**Found by** an independent model-run test of the operator's tools.

**Showed as** the publish that `volume promote` printed failed, and hosts got the release from before the failover. A channel
that the other cluster had deleted was not mentioned.

**Cause.** The printed commands ignored the volumes of this cluster's channels.

**Fix.** The publish gets `--drop` for each volume that only the local channel has. With a list of volumes, `--drop` accepts one
that is already gone, because each volume of a channel prints the same command. A channel that only this cluster has gets a
comment, since it may be the cluster's own.

**Test.** `test_switch_back_recovers_a_release_with_fewer_volumes`.

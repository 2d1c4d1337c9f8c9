# Journal

Why Rowan is as it is: each design decision with the options that lost, and each bug with its cause. An entry describes
the code at the time of its writing; [the docs](../docs/architecture.md) describe the present, and
[the known issues](../docs/known-issues.md) list the bugs that are open. `tools/index_journal.py` writes this page.

## Design decisions

- [32-bit-programs](32-bit-programs.md): 32-bit programs
- [admission](admission.md): Admission that follows the queueing delay
- [audit-trail](audit-trail.md): The audit trail
- [audit](audit.md): The audit of 0.5
- [background-steps](background-steps.md): Background work in small steps
- [baseline](baseline.md): The baseline
- [benchmarks](benchmarks.md): The benchmarks and their parameters
- [bounded-lists](bounded-lists.md): Bounded lists prove nothing by absence
- [branches](branches.md): Branches: the private copy of a transaction
- [buckets](buckets.md): An S3 bucket as a storage class
- [bulk-lanes](bulk-lanes.md): Short calls beside bulk data
- [busy-direct-path](busy-direct-path.md): The direct path on a busy farm
- [busy-hosts](busy-hosts.md): Latency mechanisms on a busy host
- [cache-groups](cache-groups.md): Cache groups
- [catalog](catalog.md): The catalog: heartbeats, topology and placement
- [catch-up](catch-up.md): A follower that is far behind
- [change-feed](change-feed.md): The change feed
- [change-log](change-log.md): The overlay as a change log
- [clones](clones.md): Clones: a volume whose history begins in another
- [cluster-simulation](cluster-simulation.md): Whole clusters in the simulator
- [cold-hosts](cold-hosts.md): Cold hosts
- [colocated-readers](colocated-readers.md): Lookups of `current` on the caller's core
- [commit-pipeline](commit-pipeline.md): The commit pipeline
- [cost-of-the-0.6-fixes](cost-of-the-0.6-fixes.md): What the correctness fixes of 0.6 cost
- [create-queue](create-queue.md): Why a create waited in a busy cluster
- [cuts](cuts.md): Cuts of a busy volume
- [default-release](default-release.md): The default release
- [delayed-duplicates](delayed-duplicates.md): Delayed duplicates of commands without a session
- [delegation](delegation.md): Delegation and grant patterns
- [destructive-commands](destructive-commands.md): Destructive commands without a terminal
- [direct-path](direct-path.md): Bulk data between hosts and stores
- [direct-writes](direct-writes.md): What limits writes: the disk's segments, and compaction
- [directory-accounts](directory-accounts.md): Totals and quotas of directories
- [disk-priority](disk-priority.md): Who gets a store's disk
- [disk-rollback](disk-rollback.md): Members that return with an empty or an old disk (I15)
- [encoding](encoding.md): Encoding of messages and records
- [erasure-coding](erasure-coding.md): Erasure coding on the write path
- [error-codes](error-codes.md): Errors that a caller must tell apart
- [failover](failover.md): Failover, and what real processes showed
- [farm-wave](farm-wave.md): The wave at full size: where its time goes
- [file-handles](file-handles.md): File handles
- [floors](floors.md): A floor that cannot be saved
- [formats](formats.md): Formats that can change while the farm runs
- [frame-sequences](frame-sequences.md): Read-ahead across frames
- [fuse](fuse.md): FUSE mounts and the NBD server
- [gateway-choice](gateway-choice.md): Which gateway a session uses, and which store a read uses
- [gateway-groups](gateway-groups.md): Which gateways a host reads releases through
- [group-loops](group-loops.md): A loop per Raft group, and reads off the loop
- [guesses-under-contention](guesses-under-contention.md): Guesses when cores or sites are the limit
- [host-cache](host-cache.md): The host's disk cache
- [host-wake-ups](host-wake-ups.md): What wakes a slow host
- [identity](identity.md): Who is at the other end of a connection
- [idle-and-attach-costs](idle-and-attach-costs.md): Three regressions against 0.2: an idle catalog, the first open and a short cold read
- [independent-history](independent-history.md): An independent history of 0.5
- [inferences](inferences.md): What a mount may infer (I19)
- [job-traces](job-traces.md): Replaying what a job has read
- [kernel-cache](kernel-cache.md): The kernel's cache of a live mount
- [large-differences](large-differences.md): Large differences between releases
- [leader-packets](leader-packets.md): The packets of a busy leader
- [leases](leases.md): Cache coherence: validation, and leases whose term only the client measures
- [live-task-costs](live-task-costs.md): What a render task costs the live side
- [local-cluster](local-cluster.md): Starting and stopping a local cluster
- [lock-calls](lock-calls.md): Locks that outlast their call
- [maintenance](maintenance.md): Planned stops
- [many-stores](many-stores.md): The direct path with 240 stores
- [mapping-write-back](mapping-write-back.md): Write-back of shared mappings
- [message-costs](message-costs.md): Messages and wake-ups under the peak load
- [minority-stalls](minority-stalls.md): Stalls when several racks are cut off
- [mirror](mirror.md): Mirrors
- [mirrored-settings](mirrored-settings.md): Mirrored settings as typed records
- [monitoring](monitoring.md): Metrics and the status page
- [mount-model](mount-model.md): Checking mounts against a model
- [mount-roots](mount-roots.md): Several roots in one mount
- [mount-supervisor](mount-supervisor.md): A mount that outlives its process
- [mount-threads](mount-threads.md): Threads for mounts, and the cost of `current`
- [move-resumption](move-resumption.md): A move continues under a new leader
- [nbd-threads](nbd-threads.md): Threads for an NBD export's small requests
- [nfs-failover](nfs-failover.md): Two exporters
- [object-log](object-log.md): The object log
- [old-disks](old-disks.md): Old disks: stores as witnesses (I15)
- [old-kernels](old-kernels.md): Kernels that split calls
- [old-versions](old-versions.md): Old versions: their data opens, their programs do not run
- [overload](overload.md): Overload, and background work on the leader
- [packages](packages.md): Packages for older distributions
- [packet-pacing](packet-pacing.md): Sharing packets between gateways, stores and hosts
- [page-cache](page-cache.md): The kernel's pages of live files
- [page-faults](page-faults.md): Fresh memory on the write path
- [partial-failures](partial-failures.md): Partial failures, and a health check that is true
- [partial-releases](partial-releases.md): Partial releases and candidates
- [path-authority](path-authority.md): What a command in a mount may do
- [path-grants](path-grants.md): Grants for a directory
- [permissions](permissions.md): Permission checks in shared directories
- [pinned-namespaces](pinned-namespaces.md): Mount namespaces for pinned jobs
- [placement](placement.md): Replication and placement changes
- [polling](polling.md): Polling before a loop sleeps
- [posix](posix.md): POSIX behavior across hosts
- [probe-storms](probe-storms.md): Probes that grew with the farm
- [quarter-farm](quarter-farm.md): A quarter of the farm: releases, the peak load and faults
- [query-loops](query-loops.md): Query loops
- [quota-allowances](quota-allowances.md): Quotas under write-back, and per user
- [raft](raft.md): Raft: core, log and snapshots
- [rate-limits](rate-limits.md): Rate limits, and who causes the load
- [read-path](read-path.md): The CPU cost of a short read
- [recoding](recoding.md): Recoding, and clusters that grow or shrink
- [releases](releases.md): Releases: the cut, activation and retirement
- [render-wave](render-wave.md): The speed of the render wave and of live mounts
- [restored-clusters](restored-clusters.md): Restored clusters
- [revert](revert.md): Reverts and scheduled snapshots
- [revisions](revisions.md): Conditional administrative commands
- [rocksdb](rocksdb.md): What Rowan assumes of RocksDB
- [rpc](rpc.md): RPC: framing, liveness and overload
- [runtime](runtime.md): The runtime: event loop, disk and TLS
- [scaling](scaling.md): Scaling to the whole farm
- [serial-misses](serial-misses.md): The serial misses of a cold host
- [shard-compaction](shard-compaction.md): What the shard's compaction moves
- [shared-mappings](shared-mappings.md): Shared mappings of live files
- [simulator](simulator.md): The deterministic simulator
- [site-cache](site-cache.md): A site's payload as a cache
- [site-channels](site-channels.md): Sites that carry some channels
- [site-overflow](site-overflow.md): Reading releases from gateways while a site queues
- [sites](sites.md): Staging and serving releases at sites
- [slow-links](slow-links.md): Slow links
- [slow-nodes](slow-nodes.md): Slow nodes, and admission by measured queues
- [small-files](small-files.md): Many small files on a live mount
- [small-operations](small-operations.md): The cost of a 4 KiB operation
- [snapshot-compaction](snapshot-compaction.md): Compacting what snapshots hold
- [soak](soak.md): Soak runs
- [space-accounting](space-accounting.md): Space and quotas
- [spare-capacity](spare-capacity.md): Prefetching with spare capacity
- [staging-timeout](staging-timeout.md): A bounded wait for staged payload
- [storage-classes](storage-classes.md): Storage classes
- [store-steady-state](store-steady-state.md): The stores' background work under sustained load
- [sync-relay](sync-relay.md): Receiving `sync` before Linux 6.18
- [task-exchanges](task-exchanges.md): The exchanges of a render task with the leader
- [term-polls](term-polls.md): Validations in two round trips
- [tls-cipher](tls-cipher.md): The TLS cipher
- [top-details](top-details.md): Jobs and directories in `rowan top`
- [transaction-views](transaction-views.md): Transactions in a mount
- [transfer-threads](transfer-threads.md): Threads for a client's bulk data
- [transfer](transfer.md): Import, export and fsck
- [tree-jobs](tree-jobs.md): Removing and copying a tree
- [uncached-queries](uncached-queries.md): Queries that miss the record cache
- [unfinished-files](unfinished-files.md): Keeping half-written files out of releases
- [volume-map](volume-map.md): The volume map
- [volume-move](volume-move.md): Moving a volume between shards
- [watches](watches.md): Watches and lock waiters at the farm's size
- [wave-accounting](wave-accounting.md): Where a render task's device requests, time and CPU go on one machine
- [wave-limits](wave-limits.md): What bounds the wave: flushes, the tail and a cold host's CPU time
- [whole-farm](whole-farm.md): The whole farm: the wave, a release, the peak load and faults
- [workers](workers.md): Several cores for gateways, sites and stores
- [write-back-failures](write-back-failures.md): Failures of buffered changes
- [write-back-pieces](write-back-pieces.md): The size of write-back pieces
- [write-leases](write-leases.md): Write leases
- [write-path](write-path.md): The write path: who stamps the generation, and when a failure is definite
- [writer-leases](writer-leases.md): Leases that survive their holder's changes
- [xattr-caching](xattr-caching.md): Xattrs without a round trip per file

## Bugs: access

- [access-10-revoke-wrong-certificate](bugs/access/access-10-revoke-wrong-certificate.md): Revoking a wrong certificate reported success
- [access-11-refusals-not-logged](bugs/access/access-11-refusals-not-logged.md): Refused delegated requests were in no log
- [access-12-audit-long-paths](bugs/access/access-12-audit-long-paths.md): `volume audit --path` omitted long paths
- [access-14-recreated-channel](bugs/access/access-14-recreated-channel.md): A recreated channel published the volumes of the deleted one
- [access-15-limited-write-back](bugs/access/access-15-limited-write-back.md): A limited write-back user stalled other hosts
- [access-17-narrowed-grant](bugs/access/access-17-narrowed-grant.md): `mount --all` ignored a narrowed grant
- [access-3-limited-user-stalls-others](bugs/access/access-3-limited-user-stalls-others.md): One user's rate limit stalled a mount's other users
- [access-4-grant-without-restriction](bugs/access/access-4-grant-without-restriction.md): `promote` printed wide grants without their restrictions
- [access-5-takeover-other-name](bugs/access/access-5-takeover-other-name.md): A takeover under another client name lost the locks
- [access-6-takeover-root-squash](bugs/access/access-6-takeover-root-squash.md): A takeover kept the old root squash setting
- [access-7-squashed-snapshot-search](bugs/access/access-7-squashed-snapshot-search.md): A squashed host could not search a 0711 directory of a snapshot
- [access-8-squashed-privilege-removal](bugs/access/access-8-squashed-privilege-removal.md): A squashed host could not remove privileges
- [access-9-squashed-root-acl](bugs/access/access-9-squashed-root-acl.md): Squashed root was refused what `nobody` may do
- [admin-3-export-omits-hard-link](bugs/access/admin-3-export-omits-hard-link.md): admin-3: an export under a path grant omitted a hard-linked file
- [check11-1](bugs/access/check11-1.md): check11-1: repeating a grant of 0.5 hides its client's own open transaction
- [check6-4](bugs/access/check6-4.md): check6-4: a path grant listed and committed a transaction from before it
- [check6-5](bugs/access/check6-5.md): check6-5: a mirror's copy of a partial release showed a file that was deleted before a path grant
- [check6-6](bugs/access/check6-6.md): check6-6: a publisher drops a volume without a grant by a rollback (open)
- [check9-2](bugs/access/check9-2.md): check9-2: a path grant showed the transaction that was the volume's last change before it
- [client4-6-squashed-root-loses-capabilities](bugs/access/client4-6-squashed-root-loses-capabilities.md): A squashed root's refused call still removed capabilities
- [export-16](bugs/access/export-16.md): export-16: any NFS user could enter any open transaction
- [export-2](bugs/access/export-2.md): export-2: NFS ignored POSIX ACLs
- [gate10-2-old-squash-before-the-upgrade](bugs/access/gate10-2-old-squash-before-the-upgrade.md): gate10-2: before `cluster upgrade`, an old grant still squashed root for good
- [gate10-3-open-snapshot-list-escapes-squash](bugs/access/gate10-3-open-snapshot-list-escapes-squash.md): gate10-3: a descriptor in `.snapshots` escaped a new root squash
- [history-8-close-without-grant](bugs/access/history-8-close-without-grant.md): A close during a revoked grant leaked the lock and the mark
- [KB26-audit-wrong-hard-link](bugs/access/KB26-audit-wrong-hard-link.md): The audit trail named a removed hard link
- [KB28-privileges-survive-write](bugs/access/KB28-privileges-survive-write.md): A write kept privileges that another host had set
- [KB29-revoked-server-keeps-serving](bugs/access/KB29-revoked-server-keeps-serving.md): A revoked site or gateway kept serving
- [KB30-unknown-sender](bugs/access/KB30-unknown-sender.md): Any server could send as an unknown node
- [KB31-unverified-parity](bugs/access/KB31-unverified-parity.md): Nobody verified the parity that a host computes
- [KB32-servers-cannot-confine-root](bugs/access/KB32-servers-cannot-confine-root.md): Only the mount confines a squashed root to `nobody`
- [late11-2-idle-volume-not-squashed](bugs/access/late11-2-idle-volume-not-squashed.md): late11-2: a new root squash misses the snapshots of an idle volume
- [lock3-3-refused-call-removes-capabilities](bugs/access/lock3-3-refused-call-removes-capabilities.md): A squashed root's refused call removed a file's capabilities
- [old-grant-squash](bugs/access/old-grant-squash.md): A gateway's old grant squashed root for good
- [operator13-9](bugs/access/operator13-9.md): operator13-9: a publisher could cancel, hold and drop releases of volumes without a grant
- [operator7-4-removed-gateway-commits](bugs/access/operator7-4-removed-gateway-commits.md): A removed gateway went on acknowledging writes
- [operator7-6-certificates](bugs/access/operator7-6-certificates.md): Three faults of certificates
- [s3-plain-http](bugs/access/s3-plain-http.md): s3-plain-http: a bucket URL without TLS was accepted silently
- [spec-11](bugs/access/spec-11.md): spec-11: a path grant showed files that were deleted before it
- [spec-12](bugs/access/spec-12.md): spec-12: the status page showed private names to every local user
- [spec-15](bugs/access/spec-15.md): spec-15: a revoked certificate is reported as an outage (open)
- [spec-16](bugs/access/spec-16.md): spec-16: a publisher can publish a part of a release that has a volume without a grant (open)

## Bugs: directories

- [admin-11-revert-charges-removed-link](bugs/directories/admin-11-revert-charges-removed-link.md): admin-11: a revert charged a file to a directory that no longer had it
- [check4-6](bugs/directories/check4-6.md): check4-6: an unrelated mount point refuses a `tree copy` from a second mount (open)
- [check6-1](bugs/directories/check6-1.md): check6-1: an audit record of a transaction named another file
- [check7-5-getcwd-after-rename](bugs/directories/check7-5-getcwd-after-rename.md): check7-5: `getcwd` gives ENOENT after this host has renamed the working directory beside a listing
- [client4-9-two-renamed-names](bugs/directories/client4-9-two-renamed-names.md): A caller in another PID namespace got ESTALE for two renamed siblings
- [client9-2-directory-moved-onto-cached-name](bugs/directories/client9-2-directory-moved-onto-cached-name.md): client9-2: a directory that was moved onto a cached name gave ESTALE
- [copy-hides-snapshots](bugs/directories/copy-hides-snapshots.md): `tree copy` could create `.snapshots`
- [export-10](bugs/directories/export-10.md): export-10: through NFS, a directory that another host was changing was listed as empty
- [export-12](bugs/directories/export-12.md): export-12: a revert does not restore the handle of a directory that was in use at its removal (open)
- [export-13](bugs/directories/export-13.md): export-13: an imported empty file had no `close` event
- [export-14](bugs/directories/export-14.md): export-14: `tree copy` took a relative source from another directory
- [export-17](bugs/directories/export-17.md): export-17: an audit record of a transaction had a directory's former name
- [export-3](bugs/directories/export-3.md): export-3: `tree copy` read outside its container's bind mount
- [export-4](bugs/directories/export-4.md): export-4: the change feed named paths that never existed
- [export-6](bugs/directories/export-6.md): export-6: the change feed reported the removal of a file that existed
- [history-6-moved-directory-estale](bugs/directories/history-6-moved-directory-estale.md): Paths below a moved directory gave ESTALE beside other renames
- [KB15-two-hosts-win-one-rename](bugs/directories/KB15-two-hosts-win-one-rename.md): Two hosts won one rename, for callers in another PID namespace
- [limit-6](bugs/directories/limit-6.md): limit-6: a very deep tree takes the meta servers' memory and stalls its shard (open)
- [lock3-2-hidden-caller-estale](bugs/directories/lock3-2-hidden-caller-estale.md): A caller in another PID namespace got ESTALE for a path with two renamed components
- [lock3-4-returned-directory-estale](bugs/directories/lock3-4-returned-directory-estale.md): A directory that another host had moved there and back could not be renamed
- [lock3-5-moved-directories-beside-renames](bugs/directories/lock3-5-moved-directories-beside-renames.md): Nested moved directories give ESTALE, and gave EIO, beside unrelated renames
- [mark8-4-alias-without-failed-move](bugs/directories/mark8-4-alias-without-failed-move.md): A directory got an alias although no move had failed
- [mount-24-inverted-directories](bugs/directories/mount-24-inverted-directories.md): Inverted directories gave ELOOP
- [mount-3-dead-directory](bugs/directories/mount-3-dead-directory.md): A directory that exists stayed empty on one host
- [mount-8-removed-fifo](bugs/directories/mount-8-removed-fifo.md): An open FIFO gave ESTALE after its removal
- [moved-descriptor-rename](bugs/directories/moved-descriptor-rename.md): A rename of a former parent into a moved directory gets EINVAL (open)
- [operator-6-old-server-on-new-directory](bugs/directories/operator-6-old-server-on-new-directory.md): An old server started after the confirmation
- [operator4-9-exchange-invalidates-aliases](bugs/directories/operator4-9-exchange-invalidates-aliases.md): An exchange of two names made calls below unrelated moved directories fail
- [probe-1-generation-of-a-renamed-volume](bugs/directories/probe-1-generation-of-a-renamed-volume.md): The root of a renamed volume kept its old owner in the kernel
- [read10-8-rename-below-moved-directories](bugs/directories/read10-8-rename-below-moved-directories.md): A rename below two moved directories gets ESTALE beside unrelated renames (open)
- [rename7-1-refusal-after-lost-race](bugs/directories/rename7-1-refusal-after-lost-race.md): A hidden caller got ESTALE in the rename that followed a lost one
- [wrong-totals-had-no-repair](bugs/directories/wrong-totals-had-no-repair.md): Wrong directory totals had no repair

## Bugs: floors

- [backup-20-staged-floor](bugs/floors/backup-20-staged-floor.md): A mount saved a floor that its mirror did not show
- [client2-5-floor-lost-at-lazy-unmount](bugs/floors/client2-5-floor-lost-at-lazy-unmount.md): Mounting a path again dropped its floor
- [connector-3-floor-not-saved](bugs/floors/connector-3-floor-not-saved.md): A killed client forgot its floor
- [connector-4-restored-cluster-accepted](bugs/floors/connector-4-restored-cluster-accepted.md): A client accepted a restored cluster that had caught up
- [fence5-1-fallback-in-home-directory](bugs/floors/fence5-1-fallback-in-home-directory.md): A mount waited for its user's home directory
- [fence8-1-state-disk-delays-mappings](bugs/floors/fence8-1-state-disk-delays-mappings.md): A stalled state disk made mappings miss acknowledged writes
- [floor-torn-first-write](bugs/floors/floor-torn-first-write.md): floor-torn-first-write: a torn first save could lower a host's floor
- [kb19-release-floor-failed-disk](bugs/floors/kb19-release-floor-failed-disk.md): The release floor was lost with a failed state disk
- [paused-floor-save](bugs/floors/paused-floor-save.md): paused-floor-save: a host that was paused during a floor's save gave EIO
- [release-floor-after-restore](bugs/floors/release-floor-after-restore.md): A host accepted a restored cluster that had reused its release number
- [release-frozen-restart](bugs/floors/release-frozen-restart.md): A killed server is not replaced while its state disk is frozen (open)
- [slow-writes-after-takeover](bugs/floors/slow-writes-after-takeover.md): The first writes after a takeover were slow on a slow state disk

## Bugs: locks

- [check7-3](bugs/locks/check7-3.md): check7-3: a returning writer went on reading stores that the servers had refused
- [client13-4](bugs/locks/client13-4.md): client13-4: a transaction committed over a silent host's lock, and the host then overwrote it
- [client4-3-inherited-description-locks](bugs/locks/client4-3-inherited-description-locks.md): A new open file kept the locks of a closed one
- [client4-5-range-locks-after-takeover](bugs/locks/client4-5-range-locks-after-takeover.md): After a takeover from 0.3, unlocking a lost range left the mount failing
- [connector-12-smb-shared-lock](bugs/locks/connector-12-smb-shared-lock.md): An SMB shared lock ended with another handle
- [history4-7-interrupted-reclaim-loses-locks](bugs/locks/history4-7-interrupted-reclaim-loses-locks.md): A fault during the reclaim of locks lost locks that nobody had taken
- [host-2](bugs/locks/host-2.md): host-2: a reader discarded a silent host's unsaved stores
- [host-9](bugs/locks/host-9.md): host-9: a write got EBUSY after another host's close had returned
- [lock3-1-late-release-ends-flock](bugs/locks/lock3-1-late-release-ends-flock.md): The late RELEASE of a closed file ends a later flock
- [lock7-1-closed-waiter-keeps-lock](bugs/locks/lock7-1-closed-waiter-keeps-lock.md): A lock outlasted the `fcntl` that failed with EBADF
- [lock7-2-failed-reclaims](bugs/locks/lock7-2-failed-reclaims.md): Sixteen failed reclaims of locks left a host's open files unfinished
- [mount-23-lock-on-unlinked-file](bugs/locks/mount-23-lock-on-unlinked-file.md): A lock on an unlinked file left the mount failing after an expiry
- [mount-25-crashes-leak-flock](bugs/locks/mount-25-crashes-leak-flock.md): Four quick crashes leaked a flock
- [mount-4-killed-process-keeps-lock](bugs/locks/mount-4-killed-process-keeps-lock.md): A killed process kept its fcntl lock
- [mount-5-range-unlock](bugs/locks/mount-5-range-unlock.md): Unlocking a lost range left the whole mount failing
- [mount-6-lock-wait-eio](bugs/locks/mount-6-lock-wait-eio.md): A handled signal ended a lock wait with EIO
- [mount5-6-helper-with-reused-lock-owner](bugs/locks/mount5-6-helper-with-reused-lock-owner.md): Outside the mount's PID namespace, a killed helper marked a whole log
- [new-lock-in-expiring-session](bugs/locks/new-lock-in-expiring-session.md): Two hosts held one exclusive lock
- [stress-11-many-locks-lost](bugs/locks/stress-11-many-locks-lost.md): A host with many locks lost untaken ones after an expiry
- [stress-14-many-lock-waiters](bugs/locks/stress-14-many-lock-waiters.md): stress-14: with thousands of waiters, a free lock passes on once in seconds

## Bugs: mirrors

- [admin-1](bugs/mirrors/admin-1.md): admin-1: a mirror of the previous release with a grant was not refused after the upgrade
- [admin-20](bugs/mirrors/admin-20.md): admin-20: a planned switch after a truncation reports later changes (open)
- [admin-4](bugs/mirrors/admin-4.md): admin-4: a promoted mirror hid hard-linked files from a path grant
- [admin-5](bugs/mirrors/admin-5.md): admin-5: a promoted mirror charged a removed name's directory
- [admin-6](bugs/mirrors/admin-6.md): admin-6: a mirror never got the directory quotas that were set before its cluster's confirmation
- [admin-7](bugs/mirrors/admin-7.md): admin-7: a mirror of a mirror went back in time
- [backup-11-resync-refused](bugs/mirrors/backup-11-resync-refused.md): A failback was refused for good after a new copy
- [backup-12-resync-keeps-block-size](bugs/mirrors/backup-12-resync-keeps-block-size.md): A block mirror kept an unsent size after a resync
- [backup-13-restored-snapshot-deleted](bugs/mirrors/backup-13-restored-snapshot-deleted.md): An update deleted a snapshot that was restored in the mirror
- [backup-18-resync-deletes-release](bugs/mirrors/backup-18-resync-deletes-release.md): A resync deleted the snapshot of the old cluster's release
- [backup-19-outage-skips-snapshots](bugs/mirrors/backup-19-outage-skips-snapshots.md): An outage made a mirror skip snapshots
- [backup-2-resync-frees-linked-file](bugs/mirrors/backup-2-resync-frees-linked-file.md): A mirror freed a linked file after a resync
- [backup-21-revert-keeps-import-mark](bugs/mirrors/backup-21-revert-keeps-import-mark.md): A revert kept the mark of an interrupted import
- [backup-24-obsolete-recovery-commands](bugs/mirrors/backup-24-obsolete-recovery-commands.md): Undoing a demotion printed an old failover's commands
- [backup-6-resync-keeps-write-lease](bugs/mirrors/backup-6-resync-keeps-write-lease.md): A late buffered write replaced newer content after two switches
- [backup-7-applied-call-refused](bugs/mirrors/backup-7-applied-call-refused.md): An applied call failed with EROFS during a demotion
- [check10-1](bugs/mirrors/check10-1.md): check10-1: a promotion recovered a release that had been rolled back
- [check5-1](bugs/mirrors/check5-1.md): check5-1: a promotion after an interrupted update printed no usable publish
- [check6-3](bugs/mirrors/check6-3.md): check6-3: with two releases since the last update, an interrupted update left no usable publish
- [failback-schedule-expires-copies](bugs/mirrors/failback-schedule-expires-copies.md): failback-schedule: a former source's schedule expired snapshots that its new source kept
- [KB42-lost-object-stops-mirror](bugs/mirrors/KB42-lost-object-stops-mirror.md): One lost object stopped a volume's mirror
- [lost-range-publish](bugs/mirrors/lost-range-publish.md): The release of a block volume with a lost range stays in `staging`
- [mirror-1-snapshot-with-the-name-of-a-release](bugs/mirrors/mirror-1-snapshot-with-the-name-of-a-release.md): A snapshot had the name under which a mirror keeps a release
- [mirror-2-resync-forgets-lost-ranges](bugs/mirrors/mirror-2-resync-forgets-lost-ranges.md): mirror-2: a resync to an older snapshot left a lost range in the mirror
- [mirror-3-recovered-range-loses-holes](bugs/mirrors/mirror-3-recovered-range-loses-holes.md): mirror-3: the recovery of a lost range filled its holes
- [mirror-promotion-changes-open-file](bugs/mirrors/mirror-promotion-changes-open-file.md): A promotion gave an open, unlinked file partial content
- [move10-1-revoked-grant-of-old-mirrors](bugs/mirrors/move10-1-revoked-grant-of-old-mirrors.md): move10-1: mirrors that 0.3 had updated last left or restored a revoked grant
- [move10-2-promotion-reduces-a-shared-pattern](bugs/mirrors/move10-2-promotion-reduces-a-shared-pattern.md): move10-2: a promotion still took access from a volume in use
- [move10-3-release-that-the-mirror-has-passed](bugs/mirrors/move10-3-release-that-the-mirror-has-passed.md): move10-3: a mirror lacks a current release whose version it has passed
- [operator-5-mirror-grant-on-old-catalog](bugs/mirrors/operator-5-mirror-grant-on-old-catalog.md): A mirror grant became a read grant on an old catalog
- [operator-8-demote-before-upgrade](bugs/mirrors/operator-8-demote-before-upgrade.md): `volume demote` reported an outage before the confirmation
- [operator13-1](bugs/mirrors/operator13-1.md): operator13-1: an open file on a mirror went back to the bytes of the last full release
- [operator13-4](bugs/mirrors/operator13-4.md): operator13-4: a mirror filled holes up to whole blocks, and exceeded the quota after a promotion
- [operator13-5](bugs/mirrors/operator13-5.md): operator13-5: the mirror's copy of a partial release had the live volume's unfinished marks
- [operator13-6](bugs/mirrors/operator13-6.md): operator13-6: `volume promote` printed a release of new and deleted volumes
- [operator13-7](bugs/mirrors/operator13-7.md): operator13-7: a promotion after an interrupted update brought back a revoked grant
- [operator2-5-directory-stays-writable](bugs/mirrors/operator2-5-directory-stays-writable.md): `export` left read-only directories writable
- [operator2-8-switch-back-restores-old-settings](bugs/mirrors/operator2-8-switch-back-restores-old-settings.md): A switch and back brought back a withdrawn release and a revoked grant
- [operator4-2-omitted-file-reads-as-zeros](bugs/mirrors/operator4-2-omitted-file-reads-as-zeros.md): A mirror's omitted file read as zeros after a switch back
- [operator4-3-recovered-file-stays-marked](bugs/mirrors/operator4-3-recovered-file-stays-marked.md): A mirror's file stayed unfinished after its data had arrived
- [operator4-7-zeros-after-confirmation](bugs/mirrors/operator4-7-zeros-after-confirmation.md): Zeros that were read between the confirmation and the repair survived a remount
- [operator4-8-switch-back-with-fewer-volumes](bugs/mirrors/operator4-8-switch-back-with-fewer-volumes.md): A switch back could not recover a release that had dropped a volume
- [operator7-2-outdated-mirror-undoes-settings](bugs/mirrors/operator7-2-outdated-mirror-undoes-settings.md): operator7-2: an outdated mirror brought back old grants and releases
- [operator7-3-grants-after-a-switch](bugs/mirrors/operator7-3-grants-after-a-switch.md): operator7-3: a switch restored a revoked right, and lost a publisher's grant
- [operator7-5-mirrored-snapshot-lacks-data](bugs/mirrors/operator7-5-mirrored-snapshot-lacks-data.md): operator7-5: `fsck` passed a mirrored release that lacked a file's data
- [operator9-1-mirror-without-origin](bugs/mirrors/operator9-1-mirror-without-origin.md): operator9-1: a mirror that 0.3 had updated last restored old grants and releases
- [operator9-2-promotion-revokes-a-live-pattern](bugs/mirrors/operator9-2-promotion-revokes-a-live-pattern.md): operator9-2: a promotion revoked the pattern grant of a volume in use
- [operator9-4-replaced-placeholder-is-reported](bugs/mirrors/operator9-4-replaced-placeholder-is-reported.md): operator9-4: `fsck` and `status` reported a lost range that had been overwritten
- [release-25-mirror-fails-during-publish](bugs/mirrors/release-25-mirror-fails-during-publish.md): `rowan mirror` failed while the mirror was being published
- [restored-source](bugs/mirrors/restored-source.md): restored-source: settings from before a restore of the source counted as the newest
- [space8-1-old-settings-seem-newest](bugs/mirrors/space8-1-old-settings-seem-newest.md): space8-1: an interrupted update made a mirror's old settings the newest
- [space8-2-mirror-of-another-cluster](bugs/mirrors/space8-2-mirror-of-another-cluster.md): space8-2: a mirror of another cluster contradicted a grant
- [space8-3-lost-ranges-not-listed](bugs/mirrors/space8-3-lost-ranges-not-listed.md): A mirror did not list its files with lost ranges
- [stress-3-mirror-has-zeros](bugs/mirrors/stress-3-mirror-has-zeros.md): stress-3: a mirror has zeros for file data

## Bugs: mounts

- [check5-3](bugs/mounts/check5-3.md): check5-3: concurrent `syncfs` calls succeeded although a buffered write was lost
- [client13-2](bugs/mounts/client13-2.md): client13-2: one crash ended a mount whose named site or gateway had gone
- [client13-3](bugs/mounts/client13-3.md): client13-3: after an unmount, Samba served the directory beneath the mount point
- [client2-2-signals](bugs/mounts/client2-2-signals.md): A stop ended a read, and some fatal signals ended no write
- [client2-3-first-access-refused](bugs/mounts/client2-3-first-access-refused.md): A user's first access to mount --all failed with EACCES
- [client2-4-buffer-lost-at-expiry](bugs/mounts/client2-4-buffer-lost-at-expiry.md): Buffered writes were lost when their session expired
- [client2-6-split-writes-after-a-large-write](bugs/mounts/client2-6-split-writes-after-a-large-write.md): After one large write, a thread's later writes were committed in parts
- [client2-6b-split-call-with-append-flag](bugs/mounts/client2-6b-split-call-with-append-flag.md): A large write with RWF_APPEND overwrote another host's appends
- [client2-7-overlapping-mount-commands](bugs/mounts/client2-7-overlapping-mount-commands.md): Overlapping mount commands ended a mount and freed its locks
- [client4-4-stat-after-takeover](bugs/mounts/client4-4-stat-after-takeover.md): After a takeover from 0.3, `stat` lost a read into a mapping
- [connector-11-killed-mount-hangs](bugs/mounts/connector-11-killed-mount-hangs.md): A mount whose two processes were killed hung instead of ending
- [connector-13-sigterm-hangs-mount](bugs/mounts/connector-13-sigterm-hangs-mount.md): SIGTERM could hang a mount and its users
- [connector-7-preallocation](bugs/mounts/connector-7-preallocation.md): rsync --preallocate --sparse added a byte
- [copy3-6-fsck-misses-lost-data](bugs/mounts/copy3-6-fsck-misses-lost-data.md): copy3-6: `fsck` passes a mirror whose files lack data
- [dead-mount-handle](bugs/mounts/dead-mount-handle.md): dead-mount-handle: a mount that has ended calls a valid handle stale (open)
- [execve-1-inspection-blocks-on-old-kernels](bugs/mounts/execve-1-inspection-blocks-on-old-kernels.md): An inspection waits for an execve before Linux 5.8
- [export-18](bugs/mounts/export-18.md): export-18: `rowan-failover` killed a healthy server during a long revert
- [export-5](bugs/mounts/export-5.md): export-5: `rowan-failover` accepted a `--write-back` mount, and Samba lost an answered write
- [fence5-3-descriptor-of-reused-name](bugs/mounts/fence5-3-descriptor-of-reused-name.md): `cp` wrote into the old volume of a reused name
- [handle-after-restore](bugs/mounts/handle-after-restore.md): handle-after-restore: a file handle could open a newer file in a restored cluster
- [history-10-setattr-loses-handle](bugs/mounts/history-10-setattr-loses-handle.md): A repeated truncation lost its handle
- [history-7-takeover-crash](bugs/mounts/history-7-takeover-crash.md): A takeover crashed while the catalog was slow
- [history-9-write-fails-after-restart](bugs/mounts/history-9-write-fails-after-restart.md): A write that failed after a restart left no mark
- [host-4](bugs/mounts/host-4.md): host-4: a takeover just after a locked file was reopened ended the mount
- [host-5](bugs/mounts/host-5.md): host-5: after a takeover, two hosts wrote one mappable file
- [host-6](bugs/mounts/host-6.md): host-6: after a takeover, a write to a mappable file hung for good
- [kb11-failed-change-applies-after-read](bugs/mounts/kb11-failed-change-applies-after-read.md): A failed change applied after a later read
- [KB17-hidden-calls-are-split](bugs/mounts/KB17-hidden-calls-are-split.md): Hidden calls are split before Linux 6.13
- [kb18-paused-guest-stale-lease](bugs/mounts/kb18-paused-guest-stale-lease.md): Open: a paused guest without a hypervisor's clock reads stale data
- [kb21-reused-name](bugs/mounts/kb21-reused-name.md): A reused name led to the old volume
- [KB22-stale-owner-and-mode](bugs/mounts/KB22-stale-owner-and-mode.md): A new owner got EPERM, and access used an old mode
- [KB34-unexplained-exits](bugs/mounts/KB34-unexplained-exits.md): KB34: a site and a gateway may have ended without a log line
- [KB36-snapshot-ends-under-reader](bugs/mounts/KB36-snapshot-ends-under-reader.md): A rotation ended a long read under `.snapshots`
- [KB4-syncfs-saves-nothing](bugs/mounts/KB4-syncfs-saves-nothing.md): KB4: syncfs saves nothing with --write-back
- [KB43-spurious-errors](bugs/mounts/KB43-spurious-errors.md): Spurious EINTR, ESTALE, EOVERFLOW and ENOSPC (open)
- [KB46-memory-bounds](bugs/mounts/KB46-memory-bounds.md): KB46: memory has no single bound per NBD server or `mount --all`
- [KB9-refused-open-on-old-mount](bugs/mounts/KB9-refused-open-on-old-mount.md): A mount that 0.2 created emptied a running program
- [kernel-cache-start](bugs/mounts/kernel-cache-start.md): kernel-cache-start: a stopped mount and a starved caller left a directory's attributes stale
- [killed-creator-leaves-file-open](bugs/mounts/killed-creator-leaves-file-open.md): A killed creator left its file `open`
- [limit-9](bugs/mounts/limit-9.md): limit-9: open files beyond the limit ended the session
- [mount-15-stale-root-acl](bugs/mounts/mount-15-stale-root-acl.md): Under --all, the ACL of a volume's root was stale
- [mount-16-lease-after-restart](bugs/mounts/mount-16-lease-after-restart.md): After a restart, a saved open file could not be renamed elsewhere
- [mount-20-umount-in-outage](bugs/mounts/mount-20-umount-in-outage.md): umount in an outage leaves both processes (open)
- [mount-22-killed-takeover](bugs/mounts/mount-22-killed-takeover.md): After a killed takeover, the next server aborted
- [mount-crash-loop](bugs/mounts/mount-crash-loop.md): Frequent crashes of a mount stall its writes (open)
- [mount-over-dead-mount](bugs/mounts/mount-over-dead-mount.md): A mount over the mount of a stopped cluster waited without a reason
- [operator2-1-reused-inode-number](bugs/mounts/operator2-1-reused-inode-number.md): `import` linked a file to the copy of another
- [read10-7-closed-waiter-takeover](bugs/mounts/read10-7-closed-waiter-takeover.md): A lock waiter whose descriptor was closed kept its lock after a takeover
- [removed-file-opens-by-handle](bugs/mounts/removed-file-opens-by-handle.md): A handle opened a file that had been removed
- [review-10-thread-limit](bugs/mounts/review-10-thread-limit.md): review-10: a node aborts if it cannot start a thread
- [ring-keeps-lock](bugs/mounts/ring-keeps-lock.md): ring-keeps-lock: a killed mount's successor never starts (fixed)
- [spec-4](bugs/mounts/spec-4.md): spec-4: a mount crashes or hangs at the documented minimum `ulimit -v` (open)
- [spec-7](bugs/mounts/spec-7.md): spec-7: a snapshot was purged under a file that had been opened through a fenced gateway
- [stress-13-address-space](bugs/mounts/stress-13-address-space.md): stress-13: a mount crashes under `ulimit -v`, and its crash handler loops
- [stress-4-many-open-files](bugs/mounts/stress-4-many-open-files.md): stress-4: above 16,384 open files, each call waits for seconds
- [sync-umount-waits-for-cluster](bugs/mounts/sync-umount-waits-for-cluster.md): Open: `umount` of a block mount waits for a `sync` that waits for the cluster
- [threads-1-reads-wait-for-a-worker](bugs/mounts/threads-1-reads-wait-for-a-worker.md): threads-1: reads hung while a mount could start no thread

## Bugs: nbd

- [client2-1-closed-nbd-connection](bugs/nbd/client2-1-closed-nbd-connection.md): The queued write of a dead NBD client overwrote a later one
- [connector-1-refused-exclusive-export](bugs/nbd/connector-1-refused-exclusive-export.md): A refused exclusive export fenced every writer
- [connector-2-fenced-writer-returns](bugs/nbd/connector-2-fenced-writer-returns.md): A fenced writer returned in a new session
- [fence5-4-old-export-fenced-after-move](bugs/nbd/fence5-4-old-export-fenced-after-move.md): An export of 0.3 becomes read-only without a fence
- [stress-7-deep-trim-queue](bugs/nbd/stress-7-deep-trim-queue.md): stress-7: a deep queue of NBD trims fails with EIO

## Bugs: page-cache

- [append-1-refusal-reaches-next-call](bugs/page-cache/append-1-refusal-reaches-next-call.md): A synchronous write got the EINTR of an earlier asynchronous one
- [call5-2-asynchronous-read-deadlock](bugs/page-cache/call5-2-asynchronous-read-deadlock.md): An asynchronous read into a shared mapping deadlocked the mount
- [call5-3-asynchronous-read-beside-eventfd](bugs/page-cache/call5-3-asynchronous-read-beside-eventfd.md): An asynchronous read into a shared mapping lost its bytes if its thread read an eventfd
- [check7-1](bugs/page-cache/check7-1.md): check7-1: `futimens` of a mappable file hung below a hung file system
- [check7-2](bugs/page-cache/check7-2.md): check7-2: `open` gets EACCES after another host's `chmod 644`, while a mappable file is appended to
- [client4-1-copy-discards-stores](bugs/page-cache/client4-1-copy-discards-stores.md): copy_file_range discarded mapped stores to other bytes of its pages
- [client4-10-noappend-at-old-size](bugs/page-cache/client4-10-noappend-at-old-size.md): `RWF_NOAPPEND` at an outdated size appended
- [client4-11-seek-end-eio](bugs/page-cache/client4-11-seek-end-eio.md): `SEEK_END` failed with EIO beside `sendfile`
- [client4-2-write-drops-pinned-page](bugs/page-cache/client4-2-write-drops-pinned-page.md): A read into a mapping was lost beside a write to other bytes of its page
- [client4-7-one-search-per-file](bugs/page-cache/client4-7-one-search-per-file.md): With many processes, `sendfile` missed appends for seconds
- [client4-8-eintr-during-evictions](bugs/page-cache/client4-8-eintr-during-evictions.md): Beyond `--mapping-memory`, a read into a mapping failed with EINTR
- [client7-4-snapshot-read-into-mapping](bugs/page-cache/client7-4-snapshot-read-into-mapping.md): An `O_DIRECT` read of a snapshot into a shared mapping deadlocked the mount
- [client9-1-reads-through-overlayfs](bugs/page-cache/client9-1-reads-through-overlayfs.md): A read through overlayfs got EINTR, or lost its bytes in a mapping
- [client9-4-mmap-blocks-all-workers](bugs/page-cache/client9-4-mmap-blocks-all-workers.md): client9-4 to client9-6: one process's `mmap` blocked all workers of a mount
- [core13-1](bugs/page-cache/core13-1.md): core13-1: an io_uring read was torn by a plain overwrite
- [core13-2](bugs/page-cache/core13-2.md): core13-2: a split AIO read was torn by a large commit
- [cpu-time-inference](bugs/page-cache/cpu-time-inference.md): cpu-time-inference: a thread seemed to have run although it had not
- [history4-2-paused-gateway-stale-mapping](bugs/page-cache/history4-2-paused-gateway-stale-mapping.md): A paused gateway left a running host's mapping stale
- [history4-3-mapped-store-regrows-file](bugs/page-cache/history4-3-mapped-store-regrows-file.md): An earlier mapped store regrew a file that another host had truncated
- [history4-4-mapping-older-than-read](bugs/page-cache/history4-4-mapping-older-than-read.md): A mapping was older than the same thread's preceding read
- [host-10](bugs/page-cache/host-10.md): host-10: an exclusive creation of a mappable file got EEXIST after a crash
- [host-7](bugs/page-cache/host-7.md): host-7: another host's chmod deadlocked a write to a mappable file
- [KB12-stale-mappings](bugs/page-cache/KB12-stale-mappings.md): Mappings were stale after a write had returned
- [KB13-false-end-of-file](bugs/page-cache/KB13-false-end-of-file.md): A first copy and a direct asynchronous read reported a false end of file
- [KB14-spliced-zeros](bugs/page-cache/KB14-spliced-zeros.md): Spliced data turned into zeros
- [KB2-append-after-restart](bugs/page-cache/KB2-append-after-restart.md): A hidden RWF_APPEND overwrote data after a restart
- [KB23-position-after-append](bugs/page-cache/KB23-position-after-append.md): The position after O_APPEND was wrong
- [KB33-sqlite-wal-deadlock](bugs/page-cache/KB33-sqlite-wal-deadlock.md): SQLite in WAL mode deadlocked between two hosts
- [KB35-append-beside-faults](bugs/page-cache/KB35-append-beside-faults.md): A write hung beside page faults after another host's truncation
- [late-watched-reads](bugs/page-cache/late-watched-reads.md): late-watched-reads: mappings and splices on a slow host missed an acknowledged change (fixed)
- [limit-4](bugs/page-cache/limit-4.md): limit-4: a mount with many open files keeps stale mappings (open)
- [mapped-mtime](bugs/page-cache/mapped-mtime.md): mapped-mtime: saving a store replaced a later modification time
- [mount-1-read-into-mapping](bugs/page-cache/mount-1-read-into-mapping.md): A read into a shared mapping left zero pages
- [mount-10-append-flag-at-stale-size](bugs/page-cache/mount-10-append-flag-at-stale-size.md): RWF_APPEND wrote at a stale size
- [mount-11-stale-seek-end](bugs/page-cache/mount-11-stale-seek-end.md): SEEK_END returned an old size
- [mount-12-cropped-mapped-store](bugs/page-cache/mount-12-cropped-mapped-store.md): A mapped store to appended data was dropped
- [mount-13-false-end-for-asynchronous-read](bugs/page-cache/mount-13-false-end-for-asynchronous-read.md): A buffered asynchronous read reported a false end of file
- [mount-14-sendfile-of-empty-file](bugs/page-cache/mount-14-sendfile-of-empty-file.md): `sendfile` of a file that was empty at its open reported a false end of file
- [mount-17-stat-of-dirty-mapping](bugs/page-cache/mount-17-stat-of-dirty-mapping.md): stat of a file with a dirty mapping blocked uninterruptibly
- [mount-18-shared-locked-mapping](bugs/page-cache/mount-18-shared-locked-mapping.md): A locked, writably mapped file was not exclusive
- [mount-19-dirty-mapping-stops-refresh](bugs/page-cache/mount-19-dirty-mapping-stops-refresh.md): One dirty mapping stopped the refresh of all others
- [mount-2-close-after-lost-pages](bugs/page-cache/mount-2-close-after-lost-pages.md): close succeeded although mapped writes were lost
- [mount-26-fault-interrupted](bugs/page-cache/mount-26-fault-interrupted.md): A handled signal in an outage gave EFAULT for a valid mapping
- [mount-7-stat-leaves-mapping-stale](bugs/page-cache/mount-7-stat-leaves-mapping-stale.md): stat did not refresh a mapping
- [mount-9-fadvise-deadlock](bugs/page-cache/mount-9-fadvise-deadlock.md): posix_fadvise could deadlock the mount
- [mount5-1-copy-saves-stale-source](bugs/page-cache/mount5-1-copy-saves-stale-source.md): `copy_file_range` into a mapped page saved old source bytes
- [mount5-5-sigbus-after-chmod](bugs/page-cache/mount5-5-sigbus-after-chmod.md): After another host's `chmod`, a running program died of SIGBUS in an outage
- [mount5-7-eintr-after-a-write](bugs/page-cache/mount5-7-eintr-after-a-write.md): A `read` into a mapping got EINTR after another thread's finished `pwrite`
- [mount5-closes-stall-page-faults](bugs/page-cache/mount5-closes-stall-page-faults.md): The closes of a writer that had survived a signal stalled page faults
- [operator7-1-asynchronous-append-beyond-the-end](bugs/page-cache/operator7-1-asynchronous-append-beyond-the-end.md): An asynchronous RWF_APPEND landed beyond the end of a shortened file
- [page3-1-truncation-reply-undoes-refresh](bugs/page-cache/page3-1-truncation-reply-undoes-refresh.md): A truncation's reply undid the refresh for another host's later write
- [page3-2-own-commits-drop-pages](bugs/page-cache/page3-2-own-commits-drop-pages.md): On a polling mount, a read into the process's own mapping failed with EINTR
- [page3-3-stat-waits-for-dirty-pages](bugs/page-cache/page3-3-stat-waits-for-dirty-pages.md): stat of a file with a dirty mapping waited for one commit per page
- [page3-4-refused-write-after-takeover](bugs/page-cache/page3-4-refused-write-after-takeover.md): After a takeover from 0.3, the first asynchronous write failed with EINTR
- [page3-5-reply-undoes-chown](bugs/page-cache/page3-5-reply-undoes-chown.md): A reply with older attributes undid another host's chown
- [page8-1-slow-direct-reads-beside-mappings](bugs/page-cache/page8-1-slow-direct-reads-beside-mappings.md): Beside a mapping of a live file, `O_DIRECT` reads were slow
- [page8-2-asynchronous-reads-without-o-direct](bugs/page-cache/page8-2-asynchronous-reads-without-o-direct.md): page8-2, page8-3, page8-4: asynchronous reads without `O_DIRECT`
- [page8-5-slow-appends-after-mapping](bugs/page-cache/page8-5-slow-appends-after-mapping.md): Buffered appends were 100 times slower once their file had been mapped
- [read10-1-asynchronous-reads-delay-notifications](bugs/page-cache/read10-1-asynchronous-reads-delay-notifications.md): read10-1: asynchronous reads beside a long `mmap` kept all mappings of the mount stale
- [read10-2-asynchronous-reads-block-mmap](bugs/page-cache/read10-2-asynchronous-reads-block-mmap.md): read10-2: an `mmap` deadlocked with 1,024 asynchronous reads without `O_DIRECT`
- [read10-3-direct-read-refused-beside-mmap](bugs/page-cache/read10-3-direct-read-refused-beside-mmap.md): read10-3: a synchronous `O_DIRECT` read got EINTR beside a long `mmap`
- [read10-4-mmap-takes-all-store-slots](bugs/page-cache/read10-4-mmap-takes-all-store-slots.md): read10-4: one process's long `mmap` blocked other processes' reads into their mappings
- [read10-5-overlay-metadata-copy](bugs/page-cache/read10-5-overlay-metadata-copy.md): A read of an overlay's metadata copy gets EINTR, or loses its bytes in a mapping (open)
- [record-1](bugs/page-cache/record-1.md): record-1: an asynchronous write beside a truncation left a false end of file
- [shard-1](bugs/page-cache/shard-1.md): shard-1: stat showed an old size during this host's truncate
- [sig6-1-dirty-mapping-stalls-another-hosts-write](bugs/page-cache/sig6-1-dirty-mapping-stalls-another-hosts-write.md): A dirty mapped page stalled another host's write, and the mapping stayed stale
- [sizes-1-repeated-hidden-truncation](bugs/page-cache/sizes-1-repeated-hidden-truncation.md): A second failed asynchronous write extended a shortened file with zeros
- [sizes-2-probe-zeroes-spliced-page](bugs/page-cache/sizes-2-probe-zeroes-spliced-page.md): Lowering the kernel's size zeroes a page in a pipe
- [sizes-3-write-reply-undoes-truncation](bugs/page-cache/sizes-3-write-reply-undoes-truncation.md): The reply to a write undid the kernel's update for a later truncation
- [slow-growth-search](bugs/page-cache/slow-growth-search.md): slow-growth-search: the growth of a spliced file searches all processes (open)
- [stress-12-many-stale-mappings](bugs/page-cache/stress-12-many-stale-mappings.md): Thousands of mappings were stale for seconds
- [truncation-zeros](bugs/page-cache/truncation-zeros.md): truncation-zeros: `sendfile` copied zeros from a file that this host truncates and rewrites
- [uring-eof](bugs/page-cache/uring-eof.md): uring-eof: an io_uring read past the end of a file is torn by a longer overwrite

## Bugs: releases

- [admin-17](bugs/releases/admin-17.md): admin-17: the only site that has a release may be stopped while another is still staging it (open)
- [admin-2-partial-release-after-promotion](bugs/releases/admin-2-partial-release-after-promotion.md): admin-2: a partial release split a transaction after a promotion
- [branch-3-partial-release-splits-directory-change](bugs/releases/branch-3-partial-release-splits-directory-change.md): branch-3: a partial release had half of a transaction that changed a directory
- [branch-5-partial-release-splits-hard-links](bugs/releases/branch-5-partial-release-splits-hard-links.md): branch-5: a partial release had half of a transaction with hard links
- [branch-8-partial-release-counts-directory-twice](bugs/releases/branch-8-partial-release-counts-directory-twice.md): branch-8: a partial release after a revert blocked its channel
- [branch-9-diff-omits-acl-after-partial-release](bugs/releases/branch-9-diff-omits-acl-after-partial-release.md): branch-9: a diff omitted a directory's ACL after a partial release
- [check3-5](bugs/releases/check3-5.md): check3-5: `--only` refuses a path because of a transaction that 0.5 has already released (open)
- [check3-6](bugs/releases/check3-6.md): check3-6: the upgrade forgets the plain changes of a volume that requires transactions (open)
- [client13-1](bugs/releases/client13-1.md): client13-1: an opened release gave EIO on a site that had it
- [client7-7-orphan-loses-its-pin](bugs/releases/client7-7-orphan-loses-its-pin.md): A process lost its pin if its parent exited during its first lookup
- [core3-1-site-discards-whole-map](bugs/releases/core3-1-site-discards-whole-map.md): core3-1: a site discards its whole map for a damaged shard's
- [core3-4-host-cache-keeps-zeros](bugs/releases/core3-4-host-cache-keeps-zeros.md): A host's caches kept the zeros of a damaged site map
- [core4-1-peers-spread-zeros](bugs/releases/core4-1-peers-spread-zeros.md): A cache group wrote a damaged map's zeros into a new disk cache
- [drain-probe-in-a-transaction](bugs/releases/drain-probe-in-a-transaction.md): A mount's probe of a drain counted as part of a transaction
- [export-1](bugs/releases/export-1.md): export-1: through NFS, `current` went back to an old release
- [export-11-partial-release-during-revert](bugs/releases/export-11-partial-release-during-revert.md): export-11: a partial release during a revert had link counts of -1
- [host-1](bugs/releases/host-1.md): host-1: a job in the mount point took its files for absent after a remount
- [host-3](bugs/releases/host-3.md): host-3: a process outside a job stayed on an old release
- [host-8](bugs/releases/host-8.md): host-8: a killed inner job continued on the outer job's release
- [KB20-orphaned-job-mixes-releases](bugs/releases/KB20-orphaned-job-mixes-releases.md): An orphaned job mixed releases
- [KB47-cache-group-behind-slow-site](bugs/releases/KB47-cache-group-behind-slow-site.md): KB47: cache groups collapse behind a slow site
- [limit-3](bugs/releases/limit-3.md): limit-3: with 40 sites and 13 releases of 1,000 volumes, the catalog collapsed
- [limit-5](bugs/releases/limit-5.md): limit-5: above 40 MiB of releases, no channel could publish
- [meta-C-release-has-zeros](bugs/releases/meta-C-release-has-zeros.md): meta-C: a release has zeros for file data
- [multi-file-release-by-default](bugs/releases/multi-file-release-by-default.md): multi-file-release: by default a release could have half an asset
- [operator-11-pinned-mount-feature-version](bugs/releases/operator-11-pinned-mount-feature-version.md): A `--no-failover` mount never learned of the confirmation
- [operator13-8](bugs/releases/operator13-8.md): operator13-8: `release activate` made a candidate current that no running site had
- [operator9-3-hold-revives-deleted-release](bugs/releases/operator9-3-hold-revives-deleted-release.md): operator9-3: a hold revived a deleted channel's release
- [release-1-held-release-gets-estale](bugs/releases/release-1-held-release-gets-estale.md): A read of a held release got ESTALE
- [release-10-released-block-volume](bugs/releases/release-10-released-block-volume.md): A published block volume was unreadable
- [release-12-delete-after-failover](bugs/releases/release-12-delete-after-failover.md): `release delete` took a mounted channel after a failover
- [release-13-invalidation-under-job](bugs/releases/release-13-invalidation-under-job.md): A retiring release lost its submounts, and `getcwd` failed in it
- [release-15-pin-of-another-channel](bugs/releases/release-15-pin-of-another-channel.md): A pinned job continued on another channel
- [release-16-exec-drops-signals](bugs/releases/release-16-exec-drops-signals.md): `release exec` did not pass on all signals
- [release-18-pinned-job-stalls](bugs/releases/release-18-pinned-job-stalls.md): Pinned jobs stalled behind other lookups of `current`
- [release-2-silent-host-gets-estale](bugs/releases/release-2-silent-host-gets-estale.md): A host that had been silent got ESTALE for the current release
- [release-20-orphan-sees-absent-files](bugs/releases/release-20-orphan-sees-absent-files.md): An orphaned root job saw its files as absent
- [release-21-deleted-channels-count](bugs/releases/release-21-deleted-channels-count.md): Deleted channels counted towards the limit
- [release-24-staging-timeouts-add-up](bugs/releases/release-24-staging-timeouts-add-up.md): A publish waited for one staging timeout for each older release
- [release-4-publish-hangs-with-full-site](bugs/releases/release-4-publish-hangs-with-full-site.md): A publish hung when half of the sites were full
- [release-5-exec-kills-output-filter](bugs/releases/release-5-exec-kills-output-filter.md): `release exec` killed the filter of its own output
- [release-7-rollback-to-replaced-content](bugs/releases/release-7-rollback-to-replaced-content.md): A rollback published content that an earlier one had replaced
- [release-8-diff-omits-directory-acl](bugs/releases/release-8-diff-omits-directory-acl.md): A diff omitted the ACL of a directory
- [release-9-root-owner-deadlock](bugs/releases/release-9-root-owner-deadlock.md): A change of a volume root's owner deadlocked the other mounts
- [release-warm-deep-tree](bugs/releases/release-warm-deep-tree.md): `release warm` aborted on a very deep tree
- [release3-1-snapshot-open-needs-commit](bugs/releases/release3-1-snapshot-open-needs-commit.md): release3-1: `open` below `.snapshots` waits for a commit
- [release3-2-deferred-current-enoent](bugs/releases/release3-2-deferred-current-enoent.md): release3-2: a slow walk through `current` gets ENOENT
- [release3-3-rollback-over-retired](bugs/releases/release3-3-rollback-over-retired.md): release3-3: a rollback still publishes replaced content
- [release3-4-lost-sigcont](bugs/releases/release3-4-lost-sigcont.md): release3-4: `release exec` discards a SIGCONT
- [release3-5-getcwd-below-bind-mount](bugs/releases/release3-5-getcwd-below-bind-mount.md): `getcwd` failed in a retiring release below a bind mount of `releases`
- [review-1-damaged-site-table](bugs/releases/review-1-damaged-site-table.md): review-1: one flipped bit at a site shortens a listing
- [review-2-site-write-error](bugs/releases/review-2-site-write-error.md): review-2 and review-4: a site never recovers from a write error of its maps
- [rollback-deleted-channel](bugs/releases/rollback-deleted-channel.md): rollback-deleted: a rollback published a deleted channel's release
- [site-1-damaged-site-and-shard](bugs/releases/site-1-damaged-site-and-shard.md): A site served a damaged map as verified if the shard's was damaged too
- [site-2-failed-poll-keeps-caches](bugs/releases/site-2-failed-poll-keeps-caches.md): A host kept what it had read from an unverified site if its polls failed
- [site-3-removal-of-the-only-site](bugs/releases/site-3-removal-of-the-only-site.md): `node drain` and `node remove` accepted the only site
- [spec-3](bugs/releases/spec-3.md): spec-3: a pinned job read the file beneath a mount in its release
- [stress-5-site-report-scans](bugs/releases/stress-5-site-report-scans.md): stress-5: a site with many released volumes stalls
- [stress-6-release-mount-descriptors](bugs/releases/stress-6-release-mount-descriptors.md): A release mount ran out of descriptors
- [tier-10](bugs/releases/tier-10.md): tier-10: a hung bucket delays the publish of another channel (open)

## Bugs: restore

- [admin-15](bugs/restore/admin-15.md): admin-15: a resync of a restored volume redirected open files and path grants
- [admin-16](bugs/restore/admin-16.md): admin-16: the mirror of a restored source was advised to delete the only copy
- [bucket-copy-takes-over](bugs/restore/bucket-copy-takes-over.md): bucket-copy-takes-over: a copy got the bucket of a stopped original without `--take-over`
- [check2-1](bugs/restore/check2-1.md): check2-1: a path grant reached another directory through the snapshot of a forced resync
- [check2-2](bugs/restore/check2-2.md): check2-2: the restore runbook ended by revoking the volume's grants
- [check2-3](bugs/restore/check2-3.md): check2-3: a full bucket could not be freed after a stop of all stores
- [check2-4](bugs/restore/check2-4.md): check2-4: `storage-class set --s3` accepted an empty replica during an outage of the bucket
- [check6-2](bugs/restore/check6-2.md): check6-2: a complete replica was refused while the cell of an unrelated volume was down
- [design-1](bugs/restore/design-1.md): design-1: a late site served the discarded release that had the same number
- [discarded-topology](bugs/restore/discarded-topology.md): discarded-topology: a site that survived a restore kept the discarded grants
- [tier-1](bugs/restore/tier-1.md): tier-1: a restore test deleted archived objects of the running original
- [tier-11](bugs/restore/tier-11.md): tier-11: `storage-class set --s3` accepted a replica that had none of the data
- [tier-15](bugs/restore/tier-15.md): tier-15: a take-over kept the objects of the original's later generations
- [tier-16](bugs/restore/tier-16.md): tier-16: a gateway that had kept its disk silently blocked a restored cluster
- [tier-18](bugs/restore/tier-18.md): tier-18: `storage-class set` accepted credentials that could neither put nor delete
- [tier-2](bugs/restore/tier-2.md): tier-2: a second restore read another file's bytes from the bucket
- [tier-3](bugs/restore/tier-3.md): tier-3: a site that kept running served cached bytes of the discarded history
- [tier-4](bugs/restore/tier-4.md): tier-4: a site that returned late served discarded bytes from its disk
- [tier-5](bugs/restore/tier-5.md): tier-5: a late site never staged a release whose number it had seen before a restore

## Bugs: servers

- [admin-12](bugs/servers/admin-12.md): admin-12: the only running gateway can be drained and removed (open)
- [admin-18](bugs/servers/admin-18.md): admin-18: maintenance can leave only a fenced gateway (open)
- [admin-19](bugs/servers/admin-19.md): admin-19: maintenance counts a full store toward a write quorum (open)
- [checkpoints-stop-after-full-disk](bugs/servers/checkpoints-stop-after-full-disk.md): A meta server never wrote a checkpoint again
- [core3-3-damaged-replica-leads](bugs/servers/core3-3-damaged-replica-leads.md): core3-3: a replica that lacks records leads until the upgrade is confirmed
- [core7-1-waiting-changes-take-repair-slots](bugs/servers/core7-1-waiting-changes-take-repair-slots.md): core7-1: changes that cannot finish took all repair slots
- [core7-2-creation-in-cell-without-quorum](bugs/servers/core7-2-creation-in-cell-without-quorum.md): core7-2: a volume created in a cell without a quorum kept its name
- [core7-3-repair-after-successive-failures](bugs/servers/core7-3-repair-after-successive-failures.md): core7-3: repair after two successive failures took the space for writes
- [core7-4-move-to-lost-cell](bugs/servers/core7-4-move-to-lost-cell.md): core7-4: a move to a lost cell blocked a healthy volume
- [core9-1-two-followers-delete-their-maps](bugs/servers/core9-1-two-followers-delete-their-maps.md): core9-1: two followers delete their maps, and the loss of the leader then loses the shard
- [corrupt-witness](bugs/servers/corrupt-witness.md): corrupt-witness: a damaged witness record counted as an old one
- [duplicate-request-after-move](bugs/servers/duplicate-request-after-move.md): A duplicate of a command applied again after a move
- [fence5-2-name-in-lost-cell](bugs/servers/fence5-2-name-in-lost-cell.md): A lost cell blocked the names of its volumes
- [fsck-move](bugs/servers/fsck-move.md): fsck-move: `fsck` failed during a `volume move`
- [gate10-4-slow-gateway-disk](bugs/servers/gate10-4-slow-gateway-disk.md): A slow gateway disk delays every write, and nothing reports it
- [history2-1-leader-avoids-unreachable-store](bugs/servers/history2-1-leader-avoids-unreachable-store.md): A cut link to a shard's leader emptied a store
- [history2-2-cut-link-between-stores](bugs/servers/history2-2-cut-link-between-stores.md): A cut link between two stores delayed overwrites
- [history4-1-watch-outlives-move](bugs/servers/history4-1-watch-outlives-move.md): A watch outlived a volume's move, and mappings stayed stale
- [incomplete-holes](bugs/servers/incomplete-holes.md): incomplete-holes: the real holes of a file that lacks map records give EIO
- [kb25-late-administrative-command](bugs/servers/kb25-late-administrative-command.md): A command applied after it had failed
- [kb27-status-omissions](bugs/servers/kb27-status-omissions.md): `status` missed a revocation, lost objects and bind mounts
- [kb3-old-meta-disk](bugs/servers/kb3-old-meta-disk.md): An old meta disk and an unreachable server lost a write
- [KB38-no-leader-on-slow-disks](bugs/servers/KB38-no-leader-on-slow-disks.md): KB38: with slow disks a group has no leader for over 60 s
- [kb39-move-holds-volume](bugs/servers/kb39-move-holds-volume.md): A move held its volume while the target had no quorum
- [kb40-repair-stops-with-two-stores-down](bugs/servers/kb40-repair-stops-with-two-stores-down.md): Repair stopped while two stores were down
- [kb40-restarted-gateway-needs-catalog](bugs/servers/kb40-restarted-gateway-needs-catalog.md): A restarted gateway served nothing without the catalog
- [KB44-errors-under-overload](bugs/servers/KB44-errors-under-overload.md): KB44: writes failed under overload
- [KB45-rocksdb-close-and-manifest](bugs/servers/KB45-rocksdb-close-and-manifest.md): KB45: RocksDB 7.8.3 can crash at close, and delete its valid manifest
- [kb8-former-member-has-only-copy](bugs/servers/kb8-former-member-has-only-copy.md): A drain discarded a former member with the only copy
- [load-1-stale-answers-under-overload](bugs/servers/load-1-stale-answers-under-overload.md): Zeros beside fchmod, and an old mode on a detached mount, on an overloaded machine
- [mark8-2-arrival-delays-other-volumes](bugs/servers/mark8-2-arrival-delays-other-volumes.md): Moves to a shard failed the publish of its other volumes
- [merge-1-restored-extents](bugs/servers/merge-1-restored-extents.md): The write-back of a mapped page could bring back overwritten bytes
- [meta-2-remove-stopped-voter](bugs/servers/meta-2-remove-stopped-voter.md): `node remove` accepted a stopped server that the quorum needed
- [meta-3-stat-during-truncation](bugs/servers/meta-3-stat-during-truncation.md): stat had a stale size while this host's truncation waited
- [meta-6-move-without-failover](bugs/servers/meta-6-move-without-failover.md): A move failed writes without failover
- [meta-A-move-drops-records](bugs/servers/meta-A-move-drops-records.md): meta-A: a move drops map records
- [meta-B-raft-snapshot-lacks-records](bugs/servers/meta-B-raft-snapshot-lacks-records.md): meta-B: a Raft snapshot lacks records
- [meta10-1-new-disk-not-counted](bugs/servers/meta10-1-new-disk-not-counted.md): meta10-1: a shard stayed down after the loss of one meta disk
- [meta10-3-damaged-replica-replaces-whole-map](bugs/servers/meta10-3-damaged-replica-replaces-whole-map.md): meta10-3: a damaged replica replaces the last whole map
- [move-restart](bugs/servers/move-restart.md): move-restart: a move copied everything again under each new leader (fixed)
- [operator-1-remove-destroys-quorum](bugs/servers/operator-1-remove-destroys-quorum.md): `node remove` destroyed a shard's quorum
- [operator-2-drain-returns-for-voter](bugs/servers/operator-2-drain-returns-for-voter.md): `node drain` returned for a meta server that still voted
- [operator-3-hosts-miss-replacement](bugs/servers/operator-3-hosts-miss-replacement.md): Hosts never found the replacement of their only gateway or site
- [operator-4-unstarted-cell](bugs/servers/operator-4-unstarted-cell.md): A cell that never started could not be removed
- [operator-7-emptied-node-misses-catalog](bugs/servers/operator-7-emptied-node-misses-catalog.md): An emptied node could not find a replaced catalog
- [operator13-2](bugs/servers/operator13-2.md): operator13-2: `node remove` discarded the only copy of a clone's data
- [operator2-10-relayed-call-during-upgrade](bugs/servers/operator2-10-relayed-call-during-upgrade.md): A cut link during a rolling upgrade failed every call
- [operator2-4-quorum-in-one-domain](bugs/servers/operator2-4-quorum-in-one-domain.md): Added meta servers put a quorum into one failure domain
- [operator2-9-remove-store-while-peer-refills](bugs/servers/operator2-9-remove-store-while-peer-refills.md): `node remove` discarded a stopped store while its peers were refilling
- [operator7-7-empty-gateway-as-witness](bugs/servers/operator7-7-empty-gateway-as-witness.md): operator7-7: a gateway with an empty disk ends a shard's wait
- [operator9-5-moves-starve-each-other](bugs/servers/operator9-5-moves-starve-each-other.md): operator9-5: a move to a lost cell blocked the other moves of its shard
- [operator9-6-frozen-volume-waits-for-other-moves](bugs/servers/operator9-6-frozen-volume-waits-for-other-moves.md): operator9-6: a volume stayed frozen while other moves waited for a lost cell
- [overload-after-failover](bugs/servers/overload-after-failover.md): overload-after-failover: a backlog grows after leadership returns to a restarted meta server (open)
- [overload-failures](bugs/servers/overload-failures.md): overload-failures: three tests fail on an overloaded machine (open)
- [record-cache-rehash](bugs/servers/record-cache-rehash.md): Reads alone caused elections
- [refusal-reason-lost](bugs/servers/refusal-reason-lost.md): The retry of a refused command got a wrong reason
- [review-3-index-not-rebuilt](bugs/servers/review-3-index-not-rebuilt.md): review-3: a store never rebuilds an index whose damage a compaction finds
- [review-5-unreadable-page](bugs/servers/review-5-unreadable-page.md): review-5: an unreadable sector is never repaired
- [review-6-stalled-log](bugs/servers/review-6-stalled-log.md): review-6: a stalled state disk hangs a mount at its next log line
- [review-7-failed-flush](bugs/servers/review-7-failed-flush.md): review-7: a store stays down after its flushes work again
- [shard-2](bugs/servers/shard-2.md): shard-2: a meta server never catches up from a leader whose MANIFEST is damaged (open)
- [shard-3](bugs/servers/shard-3.md): shard-3: `status --check` succeeds before a wiped store is a witness again (open)
- [shard-4](bugs/servers/shard-4.md): shard-4: the move of one volume fails a write to another on a mount without failover (open)
- [snapshot-many-open-files](bugs/servers/snapshot-many-open-files.md): snapshot-many-open-files: a snapshot times out beside 2 million open files (open)
- [spec-5](bugs/servers/spec-5.md): spec-5: a gateway that had not saved its topology served a deleted volume
- [spec-8](bugs/servers/spec-8.md): spec-8: a node hangs if the reader of its log stalls (open)
- [stop-1-silent-meta-server](bugs/servers/stop-1-silent-meta-server.md): A meta server went silent, without a line in its log
- [store-3-fsck-during-move](bugs/servers/store-3-fsck-during-move.md): `fsck` missed lost objects during a move
- [stress-10-deep-key](bugs/servers/stress-10-deep-key.md): stress-10: a deeply dotted key crashes a command
- [stress-2-false-holes](bugs/servers/stress-2-false-holes.md): stress-2: `SEEK_DATA` reports false holes
- [tier-7](bugs/servers/tier-7.md): tier-7: silent cold stores delay reads of the default class (open)
- [tier-8](bugs/servers/tier-8.md): tier-8: a hung bucket fails the reads from other buckets (open)
- [tier-9](bugs/servers/tier-9.md): tier-9: one store's silent link to a bucket delays reads by 51 s (open)
- [unreadable-table-not-logged-as-corrupt](bugs/servers/unreadable-table-not-logged-as-corrupt.md): A running meta server did not log that its store was corrupt

## Bugs: space

- [admin-10](bugs/space/admin-10.md): admin-10: with a clone, the runbook for damaged data never ends (open)
- [admin-13](bugs/space/admin-13.md): admin-13: `1M` was read as one minute
- [admin-8](bugs/space/admin-8.md): admin-8: a class cannot be ended while it has data of a clone's purged source (open)
- [admin-9](bugs/space/admin-9.md): admin-9: the space that a purged source keeps for its clones is in no listing (open)
- [branch-10-clone-of-purged-source](bugs/space/branch-10-clone-of-purged-source.md): branch-10: a clone got the content of an older clone
- [branch-12](bugs/space/branch-12.md): branch-12: the purge of a demoted volume that has a clone frees nothing (open)
- [check8-3-paused-commit-blocks-deletion](bugs/space/check8-3-paused-commit-blocks-deletion.md): check8-3: a paused commit blocked the deleting transactions of its volume
- [check8-4-replaced-records-fill-meta-disks](bugs/space/check8-4-replaced-records-fill-meta-disks.md): check8-4: a revert or commit that replaces large records fills the meta disks
- [clone-inode-count](bugs/space/clone-inode-count.md): clone-inode-count: a clone counted files that were removed just before it was made
- [core13-3-commit-fills-meta-disks](bugs/space/core13-3-commit-fills-meta-disks.md): core13-3, core13-6: a commit or a revert filled the meta disks for good
- [core13-5-no-deletion-on-full-disks](bugs/space/core13-5-no-deletion-on-full-disks.md): core13-5: on nearly full meta disks, nothing could be deleted where transactions are required
- [core3-2-gc-purges-before-upgrade](bugs/space/core3-2-gc-purges-before-upgrade.md): core3-2: `gc` purges deleted snapshots before the upgrade
- [core4-2-move-fills-target](bugs/space/core4-2-move-fills-target.md): A move filled the disks of its target
- [core4-3-second-drain-fills-stores](bugs/space/core4-3-second-drain-fills-stores.md): A second drain filled the stores
- [core4-4-replaced-disk-narrows-layout](bugs/space/core4-4-replaced-disk-narrows-layout.md): A replaced disk made a shrunk cluster recode
- [core4-5-no-purge-while-a-store-is-down](bugs/space/core4-5-no-purge-while-a-store-is-down.md): core4-5: no deleted snapshot is purged for another shard while a store is down
- [core4-6-purge-of-a-snapshot-without-data](bugs/space/core4-6-purge-of-a-snapshot-without-data.md): core4-6: full stores purge a deleted snapshot that holds no space
- [core4-7-full-meta-disk-frees-nothing](bugs/space/core4-7-full-meta-disk-frees-nothing.md): core4-7: a full meta disk never frees space again
- [core4-8-snapshot-needs-room-for-two-stores](bugs/space/core4-8-snapshot-needs-room-for-two-stores.md): core4-8: a meta server whose disk is over half full never catches up
- [core7-5-second-restart-of-a-full-store](bugs/space/core7-5-second-restart-of-a-full-store.md): core7-5: a store failed its second restart on a full file system
- [core9-2-purge-for-one-full-meta-disk](bugs/space/core9-2-purge-for-one-full-meta-disk.md): core9-2: one nearly full meta disk and a reboot purge deleted snapshots, also small ones
- [core9-3-purge-of-snapshot-shared-with-kept-one](bugs/space/core9-3-purge-of-snapshot-shared-with-kept-one.md): core9-3: full stores purge a deleted snapshot whose data a kept snapshot has too
- [disk5-1-move-uses-headroom](bugs/space/disk5-1-move-uses-headroom.md): disk5-1: a move used the headroom of its target's disks
- [disk5-2-deleted-snapshot-on-full-meta-disks](bugs/space/disk5-2-deleted-snapshot-on-full-meta-disks.md): disk5-2: on full meta disks, a deleted snapshot keeps its space for a day
- [disk5-3-restart-after-reserve-is-consumed](bugs/space/disk5-3-restart-after-reserve-is-consumed.md): disk5-3: a meta server did not restart after another program had filled its disk
- [disk5-4-purge-of-snapshot-shared-with-copy](bugs/space/disk5-4-purge-of-snapshot-shared-with-copy.md): disk5-4: full stores purge a deleted snapshot whose data a copy shares
- [disk5-5-smallest-meta-disk-stays-full](bugs/space/disk5-5-smallest-meta-disk-stays-full.md): disk5-5: the meta server with the least space stays full after deletions
- [gate10-1-empty-reserve-on-ext4](bugs/space/gate10-1-empty-reserve-on-ext4.md): gate10-1: a store restored an empty reserve on ext4
- [gate10-5-unprivileged-store-on-full-ext4](bugs/space/gate10-5-unprivileged-store-on-full-ext4.md): gate10-5: an unprivileged store could not restart on ext4 that root had filled
- [gate10-6-full-gateway-disk](bugs/space/gate10-6-full-gateway-disk.md): A gateway with a full disk forgot a commit at a crash
- [kb10-silent-host-loses-writes](bugs/space/kb10-silent-host-loses-writes.md): A paused host lost buffered writes to the quota
- [kb37-space-that-could-be-freed](bugs/space/kb37-space-that-could-be-freed.md): Writes failed while deleted snapshots or releases held garbage
- [kb5-purge-takes-live-volume](bugs/space/kb5-purge-takes-live-volume.md): `delete --purge` took a live volume for an expired one
- [kb50-fast-clock-purges](bugs/space/kb50-fast-clock-purges.md): One wrong clock purged deleted volumes
- [kb6-deleted-snapshot-purged-early](bugs/space/kb6-deleted-snapshot-purged-early.md): Deleted snapshots were purged before their day had ended
- [meta10-2-shared-bytes-counted-twice](bugs/space/meta10-2-shared-bytes-counted-twice.md): meta10-2: full stores purge deleted snapshots of a file that was appended to and copied
- [mount-21-fallocate-quota](bugs/space/mount-21-fallocate-quota.md): fallocate accepted a range that could not fit the quota
- [quota-1-silent-allowance-fails-writes](bugs/space/quota-1-silent-allowance-fails-writes.md): A write that fits its quota gets EIO beside a silent host
- [recall-symlink](bugs/space/recall-symlink.md): recall-symlink: `volume recall` of a symlink did nothing and succeeded
- [review-9-restart-on-full-disk](bugs/space/review-9-restart-on-full-disk.md): review-8 and review-9: no node restarts on a full disk
- [shrink-1-layout-narrowed-on-stale-reports](bugs/space/shrink-1-layout-narrowed-on-stale-reports.md): A shrink recoded data that did not fit
- [shrink-2-removal-of-dead-store-forces-recoding](bugs/space/shrink-2-removal-of-dead-store-forces-recoding.md): shrink-2: removing a dead store forced a recoding that could not fit
- [spec-10](bugs/space/spec-10.md): spec-10: a deletion purged a snapshot that could still be restored
- [store-1-defragmentation-unshares-copies](bugs/space/store-1-defragmentation-unshares-copies.md): Defragmentation unshared copies until the stores were full
- [store-2-compaction-drops-third-copy](bugs/space/store-2-compaction-drops-third-copy.md): Compaction replaced three copies by two
- [store-4-snapshot-keeps-removed-file](bugs/space/store-4-snapshot-keeps-removed-file.md): A snapshot keeps files that were removed just before it
- [store-5-repair-onto-full-stores](bugs/space/store-5-repair-onto-full-stores.md): Repair onto full stores never ended
- [store-6-full-disk-cannot-be-drained](bugs/space/store-6-full-disk-cannot-be-drained.md): The drain of a store with a full disk never returned
- [store-7-no-spare-domain-after-shrink](bugs/space/store-7-no-spare-domain-after-shrink.md): A cluster that had shrunk kept no spare failure domain
- [store-8-one-bad-disk-stops-compaction](bugs/space/store-8-one-bad-disk-stops-compaction.md): One full or stalled disk stopped compaction
- [store3-1-recoding-fills-stores](bugs/space/store3-1-recoding-fills-stores.md): store3-1: recoding after a shrink fills the stores
- [store3-2-full-stores-never-compact](bugs/space/store3-2-full-stores-never-compact.md): store3-2: full stores free no garbage while one of three is down
- [store3-3-purge-on-partial-reports](bugs/space/store3-3-purge-on-partial-reports.md): store3-3: deleted snapshots are purged in a nearly empty cluster
- [store3-4-useless-purge](bugs/space/store3-4-useless-purge.md): store3-4: full stores purge snapshots that hold no space
- [store3-5-repair-fills-stores-during-outage](bugs/space/store3-5-repair-fills-stores-during-outage.md): Repair during an outage of two stores fills the others
- [store3-6-gateway-crash-during-drain](bugs/space/store3-6-gateway-crash-during-drain.md): A drain crashed a gateway while hosts wrote large files
- [stress-1-compaction-deletes-snapshot-payload](bugs/space/stress-1-compaction-deletes-snapshot-payload.md): stress-1: compaction deletes payload that snapshots need
- [tier-12](bugs/space/tier-12.md): tier-12: `fsck` listed intact files, and omitted damaged ones, for one bad byte in a bucket
- [tier-14](bugs/space/tier-14.md): tier-14: the recall of a clone omitted what only its snapshots share with the source
- [tier-17](bugs/space/tier-17.md): tier-17: deletions in a full cold class free no space for a long time (open)
- [tier-19](bugs/space/tier-19.md): tier-19: a class can be ended although a deleted volume names it (open)
- [tier-6](bugs/space/tier-6.md): tier-6: a stalled put to a bucket gives ENOSPC in another volume (open)
- [xattr-1-removal-on-full-meta-disks](bugs/space/xattr-1-removal-on-full-meta-disks.md): xattr-1: `removexattr` got ENOSPC on nearly full meta disks

## Bugs: tests

- [asan-1-log-queue-leak](bugs/tests/asan-1-log-queue-leak.md): asan-1: a forked process leaked its log queue
- [floor-shared-memory-left-by-tests](bugs/tests/floor-shared-memory-left-by-tests.md): Test runs filled /dev/shm with floors
- [gateway-rebalancing-tail](bugs/tests/gateway-rebalancing-tail.md): gateway-rebalancing-tail: the sessions of a failed gateway took over 10 s to even out
- [injector-drained-store-returns](bugs/tests/injector-drained-store-returns.md): The simulation took a correct refusal of a store's removal for a bug
- [KB48-seed-dependent-tests](bugs/tests/KB48-seed-dependent-tests.md): Equal packet loss moves a session with a few seeds
- [KB49-loosened-tests](bugs/tests/KB49-loosened-tests.md): Tests had been loosened for known bugs
- [mirror-runbook-test-damage-race](bugs/tests/mirror-runbook-test-damage-race.md): The runbook test of a mirror with damaged files failed at random
- [moved-call-with-new-request-id](bugs/tests/moved-call-with-new-request-id.md): The simulator repeated a command under a new request id after a move
- [tsan-1-fork-beside-log-thread](bugs/tests/tsan-1-fork-beside-log-thread.md): tsan-1: a supervisor forked while its log thread was exiting
- [ubsan-1-invalid-vptr](bugs/tests/ubsan-1-invalid-vptr.md): ubsan-1: UBSan reported an invalid vptr in `MakeSystemError`

## Bugs: transactions

- [branch-1-commit-skips-moved-directory](bugs/transactions/branch-1-commit-skips-moved-directory.md): branch-1: a commit changed a directory's entries and not its inode
- [branch-11](bugs/transactions/branch-11.md): branch-11: nested jobs failed if their transactions had the same number
- [branch-6-commit-ignores-revoked-link](bugs/transactions/branch-6-commit-ignores-revoked-link.md): branch-6: a commit ignored the revoked directory of a hard link
- [branch-7](bugs/transactions/branch-7.md): branch-7: a view vanished after a commit on a deleted volume
- [check9-1](bugs/transactions/check9-1.md): check9-1: an opener that never wrote makes a transaction's file unfinished
- [commit-moved-directory](bugs/transactions/commit-moved-directory.md): A commit changes a directory that has been moved out of its owner's reach
- [core13-4-removed-tree-refuses-commit](bugs/transactions/core13-4-removed-tree-refuses-commit.md): core13-4: a removed tree made a later commit conflict
- [export-15](bugs/transactions/export-15.md): export-15: `transaction begin` with a relative path changed another directory
- [export-7](bugs/transactions/export-7.md): export-7: a transaction wrote through a read-only bind mount
- [export-9](bugs/transactions/export-9.md): export-9: an open transaction outlasted a lockout
- [import-view-name](bugs/transactions/import-view-name.md): `import` creates the name of a view in the live volume
- [limit-10](bugs/transactions/limit-10.md): limit-10: commands fail and report an outage during a large commit (open)
- [limit-7-commit-log-of-deep-tree](bugs/transactions/limit-7-commit-log-of-deep-tree.md): limit-7: a commit of 2,000 deep directories wrote 493 MiB
- [record-3](bugs/transactions/record-3.md): record-3: a view gave ESTALE beside an unrelated rename
- [record-5](bugs/transactions/record-5.md): record-5: a commit ignored a file that another host had opened but not written
- [retargeted-symlink](bugs/transactions/retargeted-symlink.md): retargeted-symlink: `transaction run` wrote to the live volume through a retargeted symlink
- [spec-1](bugs/transactions/spec-1.md): spec-1: a transaction overwrote files below a read-only mount
- [spec-13](bugs/transactions/spec-13.md): spec-13: root without `CAP_SYS_ADMIN` lost its permissions under `transaction run`
- [spec-14](bugs/transactions/spec-14.md): spec-14: a hangup aborted `nohup rowan transaction run`
- [spec-2](bugs/transactions/spec-2.md): spec-2: `transaction run` hid a volume that was mounted below its directory

## Bugs: transfer

- [access-1-directory-restricted-last](bugs/transfer/access-1-directory-restricted-last.md): A copy restricted a directory only after it had filled it
- [access-13-world-writable-parent](bugs/transfer/access-13-world-writable-parent.md): `export` created directories with mode 0777
- [admin-14](bugs/transfer/admin-14.md): admin-14: an aborted import says that the other entries were copied (open)
- [backup-1-export-copies-temporary-file](bugs/transfer/backup-1-export-copies-temporary-file.md): `export` put another file's bytes under a real name
- [backup-10-obsolete-hard-link](bugs/transfer/backup-10-obsolete-hard-link.md): A repeated copy kept a hard link that the source had split
- [backup-14-overlapping-imports](bugs/transfer/backup-14-overlapping-imports.md): One import ended the mark of another
- [backup-15-keep-going-stops](bugs/transfer/backup-15-keep-going-stops.md): `--keep-going` ended at one lost file or large xattr
- [backup-16-export-ignores-close](bugs/transfer/backup-16-export-ignores-close.md): `export` ignored errors at `close`
- [backup-17-large-file-restarts](bugs/transfer/backup-17-large-file-restarts.md): An interrupted update sent a large file again from its start
- [backup-22-read-only-directory](bugs/transfer/backup-22-read-only-directory.md): A user's repeated export failed on a read-only directory
- [backup-23-import-renames-partial-file](bugs/transfer/backup-23-import-renames-partial-file.md): `import` renamed another run's partial file into place
- [backup-25-temporary-names-stay](bugs/transfer/backup-25-temporary-names-stay.md): A resumed import left temporary names
- [backup-3-stale-data-in-holes](bugs/transfer/backup-3-stale-data-in-holes.md): A mirror returned a deleted version's bytes in holes
- [backup-4-truncated-sparse-source](bugs/transfer/backup-4-truncated-sparse-source.md): `import` stored zeros for a truncated sparse source
- [backup-9-import-of-symlink](bugs/transfer/backup-9-import-of-symlink.md): `import` of a symlink replaced a file of another name
- [client13-5](bugs/transfer/client13-5.md): client13-5: a user's export failed at a hard link into a directory of mode 0444
- [copy3-1-subset-import-ends-mark](bugs/transfer/copy3-1-subset-import-ends-mark.md): copy3-1: an import with `--exclude` ends the mark of a running one
- [copy3-2-old-import-keeps-mark](bugs/transfer/copy3-2-old-import-keeps-mark.md): copy3-2: a repeated import of 0.3 leaves the first one's mark
- [design-2](bugs/transfer/design-2.md): design-2: `export --delete` to a relative path emptied another directory
- [export-misses-unfinished-links](bugs/transfer/export-misses-unfinished-links.md): `export` did not name some unfinished files
- [import-1-earlier-import-ends-later-mark](bugs/transfer/import-1-earlier-import-ends-later-mark.md): An import ended the mark of one that had failed meanwhile
- [import-upgrade-mark](bugs/transfer/import-upgrade-mark.md): import-upgrade: an import that is repeated across `cluster upgrade` keeps its first mark
- [KB24-changed-file-skipped](bugs/transfer/KB24-changed-file-skipped.md): A repeated copy skipped a changed file of equal size and time
- [operator4-1-import-survives-revert](bugs/transfer/operator4-1-import-survives-revert.md): An import whose session had expired went on after a revert
- [spec-9](bugs/transfer/spec-9.md): spec-9: `import` and `export` removed a directory without `--delete`
- [stress-8-transfer-descriptors](bugs/transfer/stress-8-transfer-descriptors.md): `import` and `export` failed with 1,024 descriptors
- [stress-9-import-under-rate-limit](bugs/transfer/stress-9-import-under-rate-limit.md): `import` failed under a low rate limit

## Bugs: unfinished-files

- [branch-2-moved-import-is-released](bugs/unfinished-files/branch-2-moved-import-is-released.md): branch-2: a partial release had a failed import that had been moved
- [branch-4-transactional-import-keeps-mark](bugs/unfinished-files/branch-4-transactional-import-keeps-mark.md): branch-4: repeating a failed import did not end its mark
- [call5-1-synced-file-marked-after-restart](bugs/unfinished-files/call5-1-synced-file-marked-after-restart.md): After a restart of the mount, a synced file was marked at a clean shutdown
- [check10-2](bugs/unfinished-files/check10-2.md): check10-2: files that were moved after 15 others escaped a failed import's mark
- [check10-3](bugs/unfinished-files/check10-3.md): check10-3: a refusal advises repeating an import whose roots have overflowed
- [check12-1](bugs/unfinished-files/check12-1.md): check12-1, check12-2: many files that left a failed import keep its mark and refuse their new directory
- [check8-1-many-moves-end-import-mark](bugs/unfinished-files/check8-1-many-moves-end-import-mark.md): check8-1: after many moves out of a failed import, the next import ended its mark
- [check8-2-moved-files-refuse-partial-release](bugs/unfinished-files/check8-2-moved-files-refuse-partial-release.md): check8-2: 17 files moved out of a failed import refused every partial release
- [client2-8-failed-allocation](bugs/unfinished-files/client2-8-failed-allocation.md): A failed allocation or a killed creator released an empty file
- [client7-1-job-with-two-files](bugs/unfinished-files/client7-1-job-with-two-files.md): A job that needs a second file to finish its first failed nearly every publish
- [client7-2-signal-ends-wait-for-drain](bugs/unfinished-files/client7-2-signal-ends-wait-for-drain.md): A routine signal disturbed a call that waited for a publish
- [client7-5-killed-opener](bugs/unfinished-files/client7-5-killed-opener.md): A killed script left no mark on an existing file that its children had changed
- [client7-6-deferred-write-locks-its-file](bugs/unfinished-files/client7-6-deferred-write-locks-its-file.md): A first write that waits for a publish blocks `tail` and `chmod` of its file (open)
- [client9-3-copy-at-size-limit](bugs/unfinished-files/client9-3-copy-at-size-limit.md): client9-3: a copy that `ulimit -f` cut short had no mark
- [connector-10-cut-splits-replacement](bugs/unfinished-files/connector-10-cut-splits-replacement.md): A cut fell between the removal and the replacement of a file
- [connector-6-deferred-smb-close](bugs/unfinished-files/connector-6-deferred-smb-close.md): A regular SMB close marked a whole file
- [connector-8-drain-blocks-smbd](bugs/unfinished-files/connector-8-drain-blocks-smbd.md): Two programs of one SMB client failed every publish
- [connector-9-drain-blocks-directory](bugs/unfinished-files/connector-9-drain-blocks-directory.md): A drain blocked reads in a directory
- [copy3-3-handled-signal-marks-hidden-writer](bugs/unfinished-files/copy3-3-handled-signal-marks-hidden-writer.md): A handled signal during `close` marked the file of a hidden writer
- [copy3-4-ordinary-jobs-block-publishes](bugs/unfinished-files/copy3-4-ordinary-jobs-block-publishes.md): Ordinary jobs left `writer-killed` marks
- [copy3-5-deferred-rename-fails-with-estale](bugs/unfinished-files/copy3-5-deferred-rename-fails-with-estale.md): The loser of a deferred rename got ESTALE
- [cut-1-slow-replacement-is-split](bugs/unfinished-files/cut-1-slow-replacement-is-split.md): A cut fell between two renames on a loaded cluster
- [cut-2-hold-without-drain](bugs/unfinished-files/cut-2-hold-without-drain.md): A new shard leader admitted a hold between two renames
- [export-8](bugs/unfinished-files/export-8.md): export-8: a file that an NFS client had saved stayed open
- [handover-1-publish-waits-for-pause](bugs/unfinished-files/handover-1-publish-waits-for-pause.md): A publish takes over 3 s if the catalog changes its leader
- [history-3-interrupted-truncation](bugs/unfinished-files/history-3-interrupted-truncation.md): A failed open released an empty file
- [history4-5-failed-open-leaks-handle](bugs/unfinished-files/history4-5-failed-open-leaks-handle.md): An `open` that failed after a restart of the mount leaked its handle
- [history4-6-abandoned-creation-stays-open](bugs/unfinished-files/history4-6-abandoned-creation-stays-open.md): An abandoned creation stayed open after another host had written the file
- [KB1-truncation-after-failed-write](bugs/unfinished-files/KB1-truncation-after-failed-write.md): A failed asynchronous write changed the file's size
- [KB16-unnoticed-killed-writers](bugs/unfinished-files/KB16-unnoticed-killed-writers.md): Several kinds of killed writer left no mark
- [KB41-long-overlapping-writers](bugs/unfinished-files/KB41-long-overlapping-writers.md): Two writers of 20 s failed a publish
- [KB7-refused-smb-overwrite](bugs/unfinished-files/KB7-refused-smb-overwrite.md): A refused SMB overwrite had emptied a locked file
- [limit-1-clone-forgets-marks](bugs/unfinished-files/limit-1-clone-forgets-marks.md): limit-1: a clone released the unfinished files beyond the 256th
- [limit-2-snapshot-forgets-imports](bugs/unfinished-files/limit-2-snapshot-forgets-imports.md): limit-2: a snapshot forgot the failed imports beyond the 256th
- [limit-8-removed-tree-fails-publish](bugs/unfinished-files/limit-8-removed-tree-fails-publish.md): limit-8: a removed tree failed a publish
- [mark8-1-second-signal](bugs/unfinished-files/mark8-1-second-signal.md): A second signal hid the one that `sigwait` had received
- [mark8-3-lenient-last-drain](bugs/unfinished-files/mark8-3-lenient-last-drain.md): A publish with a timeout below 16 s failed beside overlapping writers
- [mark8-5-temporary-name-after-backup](bugs/unfinished-files/mark8-5-temporary-name-after-backup.md): A release lacked a file that was replaced through a temporary name
- [mark8-6-signal-cancels-truncation](bugs/unfinished-files/mark8-6-signal-cancels-truncation.md): A signal made an open with `O_TRUNC` succeed without its truncation
- [mark8-7-killed-opener](bugs/unfinished-files/mark8-7-killed-opener.md): A killed opener was judged wrongly in two cases
- [mount5-2-signaled-writer-with-duplicate](bugs/unfinished-files/mount5-2-signaled-writer-with-duplicate.md): A writer that gave up after SIGTERM left no mark if it had closed a duplicate descriptor
- [mount5-3-unseen-signals](bugs/unfinished-files/mount5-3-unseen-signals.md): The mount missed some signals after which a writer gave up
- [mount5-4-whole-files-of-signaled-writers](bugs/unfinished-files/mount5-4-whole-files-of-signaled-writers.md): Whole files of programs that survived a signal were marked `writer-killed`
- [operator2-6-stale-path-of-mark](bugs/unfinished-files/operator2-6-stale-path-of-mark.md): A mark was listed and accepted under the name of another file
- [operator4-4-hidden-writer-closes-duplicate](bugs/unfinished-files/operator4-4-hidden-writer-closes-duplicate.md): A killed hidden writer left no mark if it had closed a duplicate descriptor
- [operator4-5-log-in-another-volume](bugs/unfinished-files/operator4-5-log-in-another-volume.md): A killed child's empty output was released if its log had the same inode number
- [operator4-6-deferred-call-below-moved-directory](bugs/unfinished-files/operator4-6-deferred-call-below-moved-directory.md): During a publish, a creation below a moved directory failed with ESTALE
- [read10-6-sparse-copy-size-limit](bugs/unfinished-files/read10-6-sparse-copy-size-limit.md): A sparse copy that `ulimit -f` cuts short in a hole has no mark (open)
- [release-22-refused-close](bugs/unfinished-files/release-22-refused-close.md): A refused close was forgotten
- [release-23-reopening-writer](bugs/unfinished-files/release-23-reopening-writer.md): A writer that reopened its file failed every publish
- [release-3-killed-mapping-writer](bugs/unfinished-files/release-3-killed-mapping-writer.md): The file of a killed mapping writer was released
- [sig6-2-signaled-writer-with-second-handle](bugs/unfinished-files/sig6-2-signaled-writer-with-second-handle.md): A signaled writer left no mark if it had closed a second handle
- [size-limit-unmarked-file](bugs/unfinished-files/size-limit-unmarked-file.md): size-limit: a file that `ulimit -f` cut short had no mark
- [spec-6](bugs/unfinished-files/spec-6.md): spec-6: a file that was closed just before an unmount stayed unfinished

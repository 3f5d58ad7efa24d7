# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. It describes the system at the time of the decision; [the manual](../README.md#documentation) describes it today.
[bugs/](bugs) has a note on each single bug, under the ID of its [script](../test/repro/README.md).

## Metadata and Raft

- [The namespace model on a key-value store](namespace-model.md)
- [What a namespace name means](namespace-names.md)
- [Base revisions of operations by path](path-revisions.md)
- [The cost of applying a commit](namespace-apply-cost.md)
- [Applying commits on a large state](apply-on-large-state.md)
- [A metadata node whose state is far larger than its memory](metadata-large-state.md)
- [CPU time of the metadata nodes](metadata-cpu.md)
- [Commit batching and rename throughput](rename-throughput.md)
- [Raft log, messages and batching](raft-log.md)
- [Keeping the Raft log on disk, and resumable snapshots](raft-log-archive.md)
- [Direct writes and the padded log on other filesystems](filesystems.md)
- [Restart recovery and the Raft simulation](restart-recovery.md)
- [Two processes under one replica ID](replica-incarnations.md)
- [Repeated split votes](split-votes.md)
- [Catching up under load](catch-up-under-load.md)
- [The history ID in the shard](history-id.md)
- [The logs of a replaced database](database-logs.md)

## The cluster

- [The control group: distribution, detection and accounts](control-group.md)
- [When a node is up](node-availability.md)
- [One cluster over three sites](sites.md)
- [Splitting a shard while saves continue](shard-splits.md)
- [Routing, scans and backups while shards split](shard-routing.md)
- [Balancing shards by load and size](shard-balancer.md)
- [Finding metadata nodes](peer-addresses.md)
- [Map changes of any size](large-map-changes.md)
- [Cluster time](cluster-time.md)
- [GC cycles and fsck as jobs](jobs.md)
- [Tying a node to its data directory](data-directory.md)
- [Damaged files at start](damaged-start-files.md)
- [Half-failed machines](half-failed-machines.md)
- [Concurrent failures, partial partitions and hung disks](concurrent-failures.md)
- [Hung disk reads](hung-reads.md)
- [Transport between nodes](rpc-transport.md)

## Blocks

- [Block replication](block-replication.md)
- [Segment engine](segment-engine.md)
- [The block index on disk](block-index.md)
- [CPU time of the block path](block-path-cpu.md)
- [Large files and large trees](large-files.md)
- [Range reads](range-reads.md)
- [The drive's read cache](read-cache.md)
- [One fetch per block at a gateway](shared-fetches.md)
- [CPU time of a download](download-cpu.md)
- [The office cache](office-cache.md)
- [Streaming sync](streaming-sync.md)
- [Equal bytes with different block lists](equal-bytes.md)
- [Repair time against copysets](copysets.md)
- [Placement by bytes, and copy before the switch](placement-by-bytes.md)
- [Counting copies instead of live members](counting-copies.md)
- [What repair reads before it copies](repair-listing.md)
- [The rate of repair](repair-rate.md)
- [Freeing the space of moved blocks](freeing-moved-space.md)
- [Recording and restoring lost blocks](lost-blocks.md)
- [Garbage collection, reconciliation and their simulation](garbage-collection.md)
- [Loss, growth and a drain under load](growth-under-load.md)

## The save path and deliveries

- [The roofline of one save](save-roofline.md)
- [What a save's CPU time consists of, and what could be removed](save-cpu.md)
- [Batching by load](adaptive-batching.md)
- [A device's return with 30 namespaces](batched-subscriptions.md)
- [Twice the peak on one machine](twice-the-peak.md)
- [Huge pages](huge-pages.md)
- [Small saves: commit windows, one process and a shared log](small-saves-on-storage-machines.md)
- [Small saves: intake nodes](grouping-small-blocks.md)
- [Small saves beside media on a narrow link](narrow-links.md)
- [The loss of a site under load](site-loss-under-load.md)
- [Defaults for peak load on one machine](peak-tuning.md)
- [The device channel](device-channel.md)
- [The gateway's cost per device and per save](gateway-connections.md)
- [Delivering entries to devices](watch-delivery.md)
- [Feeds that carry only watched namespaces](filtered-feeds.md)
- [Load shedding](load-shedding.md)
- [Admission by queueing delay](admission-by-queueing-delay.md)
- [Diverting devices from a slow gateway](diversion.md)
- [Where a save's time goes on 400 storage nodes](where-the-time-goes.md)
- [Credit from the disks](storage-credit.md)
- [Resuming TLS sessions between nodes](node-session-resumption.md)
- [Charging a commit for its deliveries](delivery-limits.md)
- [Catching up from shared pages](shared-pages.md)
- [Listing a user's namespaces](namespace-lists.md)
- [Which timers the metadata path needs](metadata-timers.md)
- [Gateways that shed to each other](shedding-cascade.md)
- [Mass reconnection](reconnection.md)
- [Admitting subscriptions, and leaving a site](admitting-subscriptions.md)
- [Rotation of TLS session ticket keys](ticket-keys.md)
- [An HTTP/2 stream could end without its `error` event](lost-error-event.md)
- [One shard stopped every namespace of a watch over HTTP](watch-fallback-shard-outage.md)

## Access

- [Provisioning with SCIM](scim.md)
- [Revocation at a partitioned gateway](revocation.md). **Partly superseded** by [revocation-outbox](revocation-outbox.md).
- [Deleting revoked devices](revoked-device-retention.md)
- [What a purge left readable](purge-visibility.md)
- [Usage and quotas](usage-and-quotas.md)
- [Purging superseded versions](purge-of-superseded-versions.md)
- [Administering every namespace](namespace-administration.md)
- [Upload links and link passwords](upload-links.md)
- [Audit outbox](audit-outbox.md)
- [Strict input, and the cost of a refused request](strict-input.md)
- [Groups, expiry and limited tokens](groups.md)
- [Revocations that outlast a restore](revocation-outbox.md)
- [Late requests](late-requests.md)

## Backups and upgrades

- [Metadata backup and restore](metadata-backup.md)
- [A backup repository with content](backup-repository.md)
- [Ending the wait for lost voters](lost-quorum.md)
- [Format fixtures](format-fixtures.md)
- [Upgrading from version 1](upgrade-from-version-1.md). **Partly superseded** by [rolling-upgrades](rolling-upgrades.md).
- [Rolling upgrades](rolling-upgrades.md)

## Clients and the browser

- [WebDAV without replacing unseen revisions](webdav.md)
- [The SDK's connections and failover](sdk-transport.md). **Partly superseded** by [transport-fallback](transport-fallback.md).
- [Transfers on slow links](slow-links.md)
- [Resuming a move between namespaces](resumable-tree-moves.md)
- [Restoring millions of files](large-restores.md)
- [One-way import](import.md)
- [Downloading a tree: `get -r` and ZIP archives](tree-downloads.md)
- [Search by name, and thumbnails](name-search.md)
- [Web interface, sign-in and share links](web-interface.md)
- [Browser actions apply to what was shown](browser-shown-state.md)
- [Sorted listings and resumable uploads in the browser](browser-listings-and-uploads.md)
- [Only a gateway's response settles a request](foreign-responses.md)
- [Falling back from the channel and the event stream](transport-fallback.md)
- [Transfers through a proxy that buffers](buffering-proxies.md)
- [A running sync adopts a new login](login-reload.md)
- [One background service, and engines that come and go](background-service.md)
- [Deleting a colleague's file through WebDAV](webdav-deletions.md)
- [WebDAV requests that arrive late](webdav-late-requests.md)

## Sync

- [A save is silent only if its bytes contain the colleague's change](supersession-marks.md)
- [Later stale saves: a second buffer, a late recreation, another name](later-stale-saves.md)
- [Supersession marks on the server](supersession-marks-on-the-server.md)
- [Retention of displaced files](displaced-file-retention.md)
- [The fork seq: merging after a cluster restore](fork-seq.md)
- [Sync client: design, and what the random test found](sync-design.md). **Partly superseded** by [supersession-marks](supersession-marks.md).
- [One conflict policy, and a sync engine in components](device-structure.md). **Partly superseded** by [engine-components](engine-components.md).
- [The sync engine as packages, with a final planner and one commit queue](engine-components.md)
- [Sync client: speed, memory and chunking](sync-performance.md)
- [Lazily listed directories](lazy-listing.md)
- [The base of a save is what was read](sync-read-base.md). **Superseded** by [supersession-marks](supersession-marks.md).
- [Files that are valid only together](sync-file-groups.md)
- [Packages that are saved faster than the link](package-transfers.md)
- [Holding destructive changes](held-changes.md)
- [Three more absences that were no deletion](sync-absence.md)
- [Writes that cause no notification](sync-hidden-writes.md)
- [Sync: changes that a crash left unrecorded](sync-unrecorded-changes.md). **Partly superseded** by [supersession-marks](supersession-marks.md).
- [The Windows client under Wine](windows-client.md)
- [Sync: a save whose temporary file was already committed](sync-committed-temporary-file.md)
- [Sync: two faults after crashes](sync-crashes-in-the-simulation.md)
- [Sync: a rename whose destination was scanned first](sync-destination-scanned-first.md)
- [Sync: a scan applied the exclusion of another directory](sync-exclusion-in-a-swap.md)
- [Sync: three faults around moves](sync-moves-in-the-simulation.md)
- [Sync: a panic, a missed chmod and a forgotten stale save](sync-races-in-the-simulation.md)
- [Selection as a transaction](selection-transaction.md)
- [Two copies of a project on one computer](second-copies.md)

## The mount

- [Stubs in the sync engine](stubs.md)
- [The drive: FUSE over the sync engine](drive.md)
- [The drive's missed targets, and copies larger than the disk](drive-speed.md)
- [Removing the mount (D1 to D13, D16)](mount-removal.md)
- [The mount](mount.md). **Superseded** by [mount-removal](mount-removal.md).
- [Groups, lock files and holds in the mount](mount-groups.md). **Superseded** by [mount-removal](mount-removal.md).
- [The mount's speed beside its peers](mount-speed.md). **Superseded** by [mount-removal](mount-removal.md).

## Tests and reviews

- [The chaos test](chaos.md)
- [One hour of chaos before the first release](chaos-hour.md)
- [Independent check of the promises](independent-check.md)
- [Independent code review](code-review.md)
- [Durability review of the speed work](durability-review.md)
- [Library contracts](library-contracts.md)
- [Fuzzing](fuzzing.md)
- [Making CI reliable and faster](test-reliability.md)
- [Where the manual promises less than the requirements](promises-and-limits.md)
- [The load generator](load-generator.md)
- [Measuring video, offices and sites](measuring-video.md)

## Past measurements

- [Where the time goes at the limits](time-at-the-limits.md)
- [The baseline](baseline.md)
- [The first release on one machine](first-release-performance.md). **Superseded** by [one-machine-comparison](one-machine-comparison.md).
- [The first release on 400 storage nodes](first-release-scaling.md)
- [Scaling to 400 storage nodes on 100 machines](scaling.md)
- [0.2.0 against the release and the baseline on one machine](one-machine-comparison.md). **Superseded** by [cost-of-the-fixes](cost-of-the-fixes.md).
- [The aged cluster on separate machines](aged-cluster.md)
- [Figures of earlier versions](earlier-figures.md)
- [94647ade against 0.2.0 on one machine](final-figures.md)
- [What the correctness fixes cost](cost-of-the-fixes.md)
- [What marks, checksums and the version gate cost the servers](cost-of-the-mechanisms.md)

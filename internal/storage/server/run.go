// Package server assembles a storage node from the segment store, the chain service and the
// maintenance tasks.
package server

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/accounts/revocations"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/diskhealth"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/chain"
	"github.com/tessera-drive/tessera/internal/storage/repair"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

const startupRetryDelay = 500 * time.Millisecond

// busySyncInterval trades latency under load for CPU time and disk flushes. See journal/adaptive-batching.md.
const busySyncInterval = 12 * time.Millisecond

// DirectWrites trades the latency of a new large block's first read for CPU time. See journal/block-path-cpu.md.
var DirectWrites = settings.Bool("storage.direct_writes", true,
	"Whether a sustained flow of large blocks bypasses the page cache. Writes wait for their fsync either way.")

// writeCacheSize trades disk reads of older blocks for cheaper writes. See journal/block-path-cpu.md.
const writeCacheSize = 1 << 30

// Run serves blocks until ctx ends.
func Run(ctx context.Context, runtime *node.Runtime) error {
	controlClient := agent.NewClient(runtime)
	watchdog := diskhealth.NewWatchdog(runtime, controlClient)
	status := newMonitor(runtime.Metrics)
	controlClient.AddStatsSource(func(stats *control.NodeStats) {
		status.fillNodeStats(stats, controlClient.Map().IsDraining(runtime.NodeID))
	})
	reportExistingSegments(runtime, controlClient)

	holder := revocations.NewHolder(runtime, controlClient.Map)
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return holder.Run(taskContext) })
	tasks.Go(func() error { return controlClient.Run(taskContext) })
	tasks.Go(func() error {
		controlClient.FollowCachedMaps(taskContext)
		return nil
	})
	tasks.Go(func() error { return serveBlocks(taskContext, runtime, controlClient, status, watchdog) })
	tasks.Go(func() error { return watchdog.Run(taskContext, status.getDiskErrors) })
	if err := tasks.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func serveBlocks(ctx context.Context, runtime *node.Runtime, controlClient *agent.Client, status *monitor, watchdog *diskhealth.Watchdog) error {
	if err := controlClient.WaitForPartitionTable(ctx); err != nil {
		return err
	}
	background := newMaintenance(runtime, controlClient)
	indexDirectory := selectIndexDirectory(runtime, controlClient)
	store, err := openStore(ctx, status, segment.Options{
		FS:                 runtime.FS,
		Directory:          runtime.FS.PathJoin(runtime.DataDirectory, segment.DirectoryName),
		IndexDirectory:     indexDirectory,
		ImportDirectory:    runtime.FS.PathJoin(runtime.DataDirectory, segment.ImportDirectoryName),
		WasUsed:            runtime.Disk.GetState().OpenedGeneration > 0,
		PartitionCount:     len(controlClient.Map().Table),
		BusySyncInterval:   busySyncInterval,
		AllowsDirectWrites: func() bool { return DirectWrites.Get(runtime.Settings) },
		AllowsTrashLog:     func() bool { return controlClient.Map().GetClusterVersion() >= 4 },
		AllowsPieceTables:  func() bool { return controlClient.Map().GetClusterVersion() >= 4 },
		GetMinSegmentAge: func() time.Duration {
			return repair.GetWriteBackHorizon(controlClient.Map(), runtime.NodeID, runtime.Settings)
		},
		WriteCacheSize: writeCacheSize,
		CheckDirectory: runtime.Disk.CheckPath,
		Logger:         runtime.Logger,
		OnDamage: func(hash block.Hash) {
			status.damageCount.Inc()
			background.reportDamage(hash)
		},
		OnFlush: func(latency time.Duration) {
			status.writeLatency.Observe(latency.Seconds())
			background.scheduler.ObserveForeground(latency)
		},
	})
	if err != nil {
		return err
	}
	defer store.Close()
	if indexDirectory != "" {
		reportIndexFailures(controlClient, store)
	}
	isRegistered := controlClient.IsRegistered()
	if isRegistered {
		runtime.AdvanceDiskGeneration()
	}
	guard := chain.NewGuard(runtime.NodeID, controlClient)
	service := chain.RegisterService(runtime, guard, store)
	if !isRegistered {
		// The partition versions have not changed with this restart, so they do not replace the fence of the previous process.
		if err := service.Fence.Raise(ctx, controlClient.Map().GCEpoch); err != nil {
			return err
		}
	}
	status.attach(store, service)
	runtime.SetReady(true)
	defer runtime.SetReady(false)
	tasks, taskContext := errgroup.WithContext(ctx)
	watcher := &diskWatcher{runtime: runtime, store: store, isRegistered: controlClient.IsRegistered}
	controlClient.ServeDiskChecks(func() bool {
		return watcher.hasUnrecordedLoss() || background.suspects.hasRecentDamage(store) || watchdog.IsDiskUnreadable()
	})
	tasks.Go(func() error { return watcher.run(taskContext, status) })
	// The map then includes this incarnation's registration, so its GC epoch is at least that of every earlier pin.
	if controlClient.WaitReady(taskContext) == nil {
		if !isRegistered {
			runtime.AdvanceDiskGeneration()
		}
		tasks.Go(func() error {
			controlClient.RecordMapFloors(taskContext)
			return nil
		})
		background.runTasks(taskContext, store, guard, service)
	}
	return tasks.Wait()
}

// openStore retries after an I/O error, so that a node whose disk recovers needs no operator.
func openStore(ctx context.Context, status *monitor, options segment.Options) (store *segment.Store, err error) {
	isRetryable := func(err error) bool { return !errors.Is(err, segment.ErrUnknownFormat) }
	err = retry.Do(ctx, startupRetryDelay, isRetryable, func() (err error) {
		startTime := time.Now()
		store, err = segment.Open(options)
		status.setOpenError(err)
		if err == nil {
			options.Logger.Info("opened the block store", "block_count", store.Stats().BlockCount, "duration", time.Since(startTime))
		} else if isRetryable(err) {
			options.Logger.Error("opening the block store failed; retrying", "error", err)
		}
		return err
	})
	return store, err
}

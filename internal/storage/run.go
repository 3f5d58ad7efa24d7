// Package storage assembles a storage node from the segment store, the chain service and the
// maintenance tasks.
package storage

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/chain"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/diskhealth"
	"github.com/tessera-drive/tessera/internal/node"
	"github.com/tessera-drive/tessera/internal/segment"
	"github.com/tessera-drive/tessera/internal/settings"
	"github.com/tessera-drive/tessera/internal/wait"
)

const startupRetryDelay = 500 * time.Millisecond

// SyncInterval trades latency under load for CPU time and disk flushes. See journal/segment-engine.md.
var SyncInterval = settings.Duration("storage.sync_interval", 8*time.Millisecond,
	"Shortest time between two fsyncs of a busy storage node. Writes wait for their fsync at any value.")

// DirectWrites trades the latency of a new large block's first read for CPU time. See journal/block-path-cpu.md.
var DirectWrites = settings.Bool("storage.direct_writes", true,
	"Whether a sustained flow of large blocks bypasses the page cache. Writes wait for their fsync either way.")

// WriteCacheSize trades disk reads of older blocks for cheaper writes. See journal/block-path-cpu.md.
var WriteCacheSize = settings.Bytes("storage.write_cache_size", 1<<30,
	"How much of a storage node's newest data stays in the page cache without being read. 0 leaves eviction to the kernel.")

// Run serves blocks until ctx ends.
func Run(ctx context.Context, runtime *node.Runtime) error {
	controlClient := control.NewClient(runtime)
	watchdog := diskhealth.NewWatchdog(runtime, controlClient)
	status := newMonitor(runtime.Metrics)
	controlClient.AddStatsSource(status.fillNodeStats)

	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return controlClient.Run(taskContext) })
	tasks.Go(func() error { return serveBlocks(taskContext, runtime, controlClient, status) })
	tasks.Go(func() error { return watchdog.Run(taskContext, status.getDiskErrors) })
	if err := tasks.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func serveBlocks(ctx context.Context, runtime *node.Runtime, controlClient *control.Client, status *monitor) error {
	// The map then includes this incarnation's registration, so its GC epoch is at least that of every earlier pin.
	if err := controlClient.WaitReady(ctx); err != nil {
		return err
	}
	background := newMaintenance(runtime, controlClient)
	store, err := openStore(ctx, status, segment.Options{
		FS:                 runtime.FS,
		Directory:          runtime.FS.PathJoin(runtime.DataDirectory, segment.DirectoryName),
		PartitionCount:     len(controlClient.Map().Table),
		GetSyncInterval:    func() time.Duration { return SyncInterval.Get(runtime.Settings) },
		AllowsDirectWrites: func() bool { return DirectWrites.Get(runtime.Settings) },
		GetWriteCacheSize:  func() int64 { return WriteCacheSize.Get(runtime.Settings) },
		Logger:             runtime.Logger,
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
	guard := chain.NewGuard(runtime.NodeID, controlClient)
	status.attach(store, chain.RegisterService(runtime, guard, store))
	runtime.SetReady(true)
	defer runtime.SetReady(false)
	background.runTasks(ctx, store, guard)
	return nil
}

// openStore retries after an I/O error, so that a node whose disk recovers needs no operator.
func openStore(ctx context.Context, status *monitor, options segment.Options) (*segment.Store, error) {
	for {
		startTime := time.Now()
		store, err := segment.Open(options)
		status.setOpenError(err)
		if err == nil {
			options.Logger.Info("opened the block store", "block_count", store.Stats().BlockCount, "duration", time.Since(startTime))
		}
		if err == nil || errors.Is(err, segment.ErrUnknownFormat) {
			return store, err
		}
		options.Logger.Error("opening the block store failed; retrying", "error", err)
		if wait.Sleep(ctx, startupRetryDelay) != nil {
			return nil, err
		}
	}
}

package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/drive/fusefs"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/readcache"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

const (
	// drainTimeout is how long a drive that is stopping sends its pending changes. It exceeds the delay of a deletion.
	drainTimeout      = 5 * time.Second
	drainPollInterval = 50 * time.Millisecond
	// budgetInterval is the time between two adjustments of the caches to each other and to the free space.
	budgetInterval = 200 * time.Millisecond
	// measurementTimeout bounds the wait of measureReclaimableSpace for an engine that is in a request to the server.
	measurementTimeout = 2 * time.Second
	// stateCheckInterval is the time between two calls of checkStateDirectory.
	stateCheckInterval = 200 * time.Millisecond
)

// drive is one run of a mount.
type drive struct {
	mountpoint, stateDirectory string
	manager                    *syncer.Manager
	logger                     *slog.Logger
	cache                      *readcache.Cache
	budget                     *stub.Budget
	cacheSize                  int64
	throttle                   *writeThrottle
	filesystem                 *fusefs.Filesystem
	catalog                    *catalog
	links                      linkTable
	// stateInfo identifies the state directory that this run has locked.
	stateInfo os.FileInfo
}

// Run serves the drive until ctx ends, it is unmounted, or its cache directory disappears. If manager is then still running, it has a few seconds to send pending changes.
// Those that remain are sent by the next run with the same cache directory.
func Run(ctx context.Context, manager *syncer.Manager, config Config) (err error) {
	d := &drive{manager: manager, logger: slog.Default()}
	if d.mountpoint, d.stateDirectory, err = resolveDirectories(config); err != nil {
		return err
	}
	lock, err := lockStateDirectory(d.stateDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if d.stateInfo, err = os.Stat(d.stateDirectory); err != nil {
		return err
	}
	if err := recordStateDirectory(d.mountpoint, d.stateDirectory); err != nil {
		d.logger.Warn("a later start cannot tell whether it has this cache directory", "error", err)
	}
	d.cacheSize = cmp.Or(config.CacheSize, DefaultCacheSize)
	d.budget = stub.NewBudget(getBudgetLimit(d.cacheSize))
	d.throttle = newWriteThrottle(d.stateDirectory, d.measureReclaimableSpace, d.adjustCacheSize)
	if d.cache, err = readcache.Open(readcache.Config{Directory: filepath.Join(d.stateDirectory, "blocks"), Size: d.cacheSize, Server: manager.GetClient()}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cache.Close()) }()

	var tasks sync.WaitGroup
	var stateErr error
	ctx, cancel := context.WithCancel(ctx)
	d.catalog, d.links.drive = newCatalog(ctx, d, &tasks), d
	defer manager.SetPathMapper(d.mapPath)()
	d.filesystem = fusefs.New(d.catalog, d.cache, d.stateDirectory, d.logger)
	if err = d.catalog.loadNamespaces(); err == nil {
		d.adjustBallast()
		tasks.Go(func() {
			for wait.Sleep(ctx, budgetInterval) == nil {
				d.adjustCacheSize()
				d.adjustBallast()
			}
		})
		tasks.Go(func() {
			for wait.Sleep(ctx, stateCheckInterval) == nil {
				if stateErr = d.checkStateDirectory(); stateErr != nil {
					cancel()
				}
			}
		})
		err = d.serveMount(ctx, &tasks)
	}
	cancel()
	tasks.Wait()
	d.drainChanges(context.WithoutCancel(ctx))
	return errors.Join(err, stateErr, d.catalog.closeNamespaces())
}

// checkStateDirectory fails once the path of the state directory no longer names it, as after its disk was unmounted.
// Saves in a new directory at that path would be hidden when the disk returns.
func (d *drive) checkStateDirectory() error {
	if info, err := os.Stat(d.stateDirectory); errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(info, d.stateInfo) {
		return fmt.Errorf("the cache directory %s was unmounted, moved or replaced", d.stateDirectory)
	}
	return nil
}

func (d *drive) serveMount(ctx context.Context, tasks *sync.WaitGroup) error {
	if err := os.MkdirAll(d.mountpoint, 0o755); err != nil {
		return fmt.Errorf("create the mount point: %w", err)
	}
	return d.filesystem.Serve(ctx, d.mountpoint, func() {
		d.logger.Info("mounted", "mountpoint", d.mountpoint, "cache_directory", d.stateDirectory)
		tasks.Go(func() {
			if err := ipc.Serve(ctx, d.mountpoint, func(request ipc.Request) status.Report { return d.handleRequest(ctx, request) }); err != nil {
				d.logger.Warn("tessera status cannot reach this drive", "error", err)
			}
		})
	})
}

// adjustCacheSize lets disposable content take at most half of the space that nothing else uses, and none while a write waits for space.
func (d *drive) adjustCacheSize() {
	size, hydratedSize := d.cacheSize, d.budget.GetUsedBytes()
	if d.throttle.isWaiting.Load() {
		size = 0
	} else if usage, err := vfs.Default.GetDiskUsage(d.stateDirectory); err == nil { // Otherwise a write finds the volume full.
		size = min(size, (int64(usage.AvailBytes)+hydratedSize+d.cache.GetStatistics().DiskBytes)/2)
	}
	d.budget.SetLimitBytes(getBudgetLimit(size), time.Now())
	d.cache.SetHydratedSize(hydratedSize + d.cacheSize - size)
}

// measureReclaimableSpace sums the read cache and all namespaces.
func (d *drive) measureReclaimableSpace(ctx context.Context) (engine.ReclaimableSpace, error) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	total := engine.ReclaimableSpace{ByteCount: d.cache.GetStatistics().DiskBytes}
	for _, measured := range d.catalog.getNamespaces() {
		space, err := measured.measureReclaimableSpace(ctx)
		if err != nil {
			return total, err
		}
		total.ByteCount, total.IsProgressing = total.ByteCount+space.ByteCount, total.IsProgressing || space.IsProgressing
	}
	return total, nil
}

// getBudgetLimit returns the part of cacheSize that complete files may take. The rest stays for reads, however much is written.
func getBudgetLimit(cacheSize int64) int64 {
	return cacheSize / 4 * 3
}

func (d *drive) drainChanges(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	report := d.getStatus(ctx, ipc.GetStatus)
	for report.State == status.Pending && wait.Sleep(ctx, drainPollInterval) == nil {
		report = d.getStatus(ctx, ipc.GetStatus)
	}
	if count := report.PendingCount + report.BlockedCount; count > 0 {
		d.logger.Warn("changes that are not synced are kept for the next mount", "count", count, "cache_directory", d.stateDirectory)
	}
}

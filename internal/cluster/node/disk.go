package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/datadir"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	mountPollInterval = 500 * time.Millisecond
	mountLogInterval  = time.Minute
)

// getMountRecordPath is outside the data directory, so that it exists while the disk is not mounted.
func (c *Config) getMountRecordPath() string {
	return filepath.Join(c.CredentialsDirectory, "mount-"+c.NodeID+".json")
}

// waitForMount keeps a node from taking the empty mount point of its disk for a new disk.
// It reports false if ctx ends first.
func waitForMount(ctx context.Context, config *Config, logger *slog.Logger) bool {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var logTime time.Time
	for {
		err := datadir.CheckMounted(config.DataDirectory, config.getMountRecordPath())
		if err == nil {
			return true
		}
		if logTime.IsZero() && config.ReportUnusable != nil {
			reporter.Go(func() { reportUnusable(ctx, config, logger, err.Error()) })
		}
		if time.Since(logTime) >= mountLogInterval {
			logger.Error("waiting for the data directory", "node", config.NodeID, "error", err)
			logTime = time.Now()
		}
		if wait.Sleep(ctx, mountPollInterval) != nil {
			return false
		}
	}
}

// reportUnusable calls config.ReportUnusable with a runtime that has no server and no data directory.
func reportUnusable(ctx context.Context, config *Config, logger *slog.Logger, reason string) {
	credentials, _, err := obtainCredentials(ctx, config, logger)
	if err != nil {
		logger.Warn("the cluster's status cannot show why this node waits", "node", config.NodeID, "error", err)
		return
	}
	runtime := newRuntime(config, credentials, logger)
	runtime.NewPool = newPoolFactory(ctx, runtime, config.newPeerTLSConfig(credentials))
	config.ReportUnusable(ctx, runtime, reason)
}

// identifyDisk reads the ID and disk size of the claimed directory, and records its mount point. A gateway stores nothing that could be lost.
func identifyDisk(runtime *Runtime, config *Config) error {
	if config.Role == RoleGateway {
		return nil
	}
	if err := runtime.Disk.LoadDiskState(); err != nil {
		return err
	}
	if usage, err := runtime.FS.GetDiskUsage(runtime.DataDirectory); err == nil && config.Role == RoleStorage {
		runtime.DiskBytes = usage.TotalBytes
	}
	if err := runtime.Disk.RecordMount(config.getMountRecordPath()); err != nil {
		runtime.Logger.Warn("recording the disk's mount point failed", "error", err)
	}
	return runtime.Disk.CheckPath() // The lock and the identity belong to the directory at the path.
}

// AdvanceDiskGeneration writes to the data directory, so a role first calls it once it has accepted
// the formats there. It only logs a failure, so that a node with a full disk runs.
func (r *Runtime) AdvanceDiskGeneration() {
	if err := r.Disk.AdvanceGeneration(); err != nil {
		r.Logger.Warn("advancing the disk's generation failed", "error", err)
	}
}

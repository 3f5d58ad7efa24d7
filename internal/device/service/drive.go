package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

var remountBackoff = retry.Backoff{Initial: time.Second, Max: 10 * time.Second}

var errUnmounted = errors.New("the drive was unmounted, and is mounted again; \"tessera service remove\" ends it")

// driveRunner mounts the drive again whenever it ends.
type driveRunner struct {
	entry  Drive
	cancel context.CancelFunc
	done   chan struct{}
	// failure is set between two attempts.
	failure atomic.Pointer[error]
}

func startDrive(ctx context.Context, logger *slog.Logger, manager *syncer.Manager, entry Drive) *driveRunner {
	runner := &driveRunner{entry: entry, done: make(chan struct{})}
	ctx, runner.cancel = context.WithCancel(ctx)
	go func() {
		defer close(runner.done)
		var loggedReason string
		for failureCount := 0; ctx.Err() == nil; failureCount++ {
			startTime := time.Now()
			runner.failure.Store(nil)
			err := cmp.Or(runDrive(ctx, manager, entry), errUnmounted)
			if runner.failure.Store(&err); time.Since(startTime) > remountBackoff.Max {
				failureCount, loggedReason = 0, ""
			}
			if ctx.Err() == nil && err.Error() != loggedReason {
				loggedReason = err.Error()
				logger.Warn("the drive is not mounted", "mountpoint", entry.Mountpoint, "reason", err)
			}
			_ = wait.Sleep(ctx, remountBackoff.GetDelay(failureCount)) // The loop checks ctx.
		}
	}()
	return runner
}

// runDrive does not create the cache directory: a new one beneath an unmounted disk would hide the unsent changes and the pinned files.
func runDrive(ctx context.Context, manager *syncer.Manager, entry Drive) error {
	stateDirectory, err := drive.Config(entry).GetStateDirectory()
	if err == nil {
		_, err = os.Stat(stateDirectory)
	}
	if err != nil {
		return fmt.Errorf("the cache directory is missing; connect its disk, or repeat \"tessera mount --background\" to start with an empty one: %w", err)
	}
	return drive.Run(ctx, manager, drive.Config(entry))
}

// stop unmounts the drive and waits for that. It accepts a nil receiver.
func (r *driveRunner) stop() {
	if r != nil {
		r.cancel()
		<-r.done
	}
}

func (r *driveRunner) getReport() status.Report {
	report := status.Report{Directory: r.entry.Mountpoint, IsRunning: true, State: status.Pending, Reason: "mounting"}
	if err := r.failure.Load(); err != nil {
		report.State, report.Reason = status.Paused, (*err).Error()
	}
	return report
}

// Package diskhealth keeps a running process with a failed or hung disk from counting as a live node.
package diskhealth

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/base/pagecache"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

const (
	checkInterval = time.Second
	// maxIdleProbeInterval separates the probes that find the failure of a disk without other I/O.
	maxIdleProbeInterval = 10 * time.Second
	probeFileName        = "probe.tmp"
	// probeSize random bytes are too many for a filesystem to store in its cached metadata.
	probeSize = 8 << 10
	// alarmDelay is the age of an unfinished read, write or fsync that raises an alarm.
	alarmDelay = 10 * time.Second
	// recoveryProbeCount consecutive probes must succeed before heartbeats resume, each within
	// half of FailureTimeout, so that a disk that completes an occasional fsync does not flap.
	recoveryProbeCount = 3
	// A filesystem with its own cache can answer the reads of a probe while other reads hang. So each failure
	// within relapseTimeoutCount times FailureTimeout of a recovery multiplies the required probes, up to a limit.
	relapseTimeoutCount, relapseFactor, maxRecoveryProbeCount = 5, 4, 900
)

// FailureTimeout applies to storage and metadata nodes.
var FailureTimeout = settings.Duration("storage.disk_failure_timeout", time.Minute,
	"Duration of continuous disk errors, or of one read, write or fsync, after which a node counts as down until its disk works again; 0 disables this.")

// Heartbeats is the part of *agent.Client that a Watchdog uses.
type Heartbeats interface {
	SetHeartbeatsSuspended(isSuspended bool)
	AddStatsSource(source func(*controlpb.NodeStats))
}

// Watchdog suspends a node's heartbeats while its disk has failed, so that the control group
// replaces it like a dead node. It times single system calls, not queues, so load does not trigger it.
type Watchdog struct {
	runtime    *node.Runtime
	heartbeats Heartbeats
	filesystem *timedFS
	// probeSlot holds a token while probeFileName is in use.
	probeSlot    chan struct{}
	isUnreadable atomic.Bool
}

// NewWatchdog replaces runtime.FS with a wrapper, so it must precede every use of that field.
func NewWatchdog(runtime *node.Runtime, heartbeats Heartbeats) *Watchdog {
	filesystem := newTimedFS(runtime.FS)
	runtime.FS = filesystem
	heartbeats.AddStatsSource(func(stats *controlpb.NodeStats) {
		stats.Alarms = append(stats.Alarms, runtime.DirectoryAlarms...)
		if age := filesystem.getOldestCallAge(); age >= alarmDelay {
			stats.Alarms = append(stats.Alarms, fmt.Sprintf("a disk read, write or fsync has not returned for %s", age.Round(time.Second)))
		}
	})
	return &Watchdog{runtime: runtime, heartbeats: heartbeats, filesystem: filesystem, probeSlot: make(chan struct{}, 1)}
}

// GetOldestReadAge returns the duration of the oldest read in progress, or 0.
func (w *Watchdog) GetOldestReadAge() time.Duration { return w.filesystem.reads.getOldestCallAge() }

// IsDiskUnreadable reports whether the latest probe could read nothing from the disk.
func (w *Watchdog) IsDiskUnreadable() bool { return w.isUnreadable.Load() }

type probeResult struct {
	err      error
	duration time.Duration
}

// Run checks the disk until ctx ends. getErrors, if not nil, returns the errors of the role's latest
// attempts to open its data and to write. A successful probe overrides writeError, because a node
// that is avoided receives no write that would clear it.
func (w *Watchdog) Run(ctx context.Context, getErrors func() (openError, writeError error)) error {
	var pendingProbe chan probeResult
	var probeError, openError, writeError error
	workingTime, probeTime, isFailed, successCount := time.Now(), time.Now(), false, 0
	recoveryTime, requiredCount := time.Time{}, recoveryProbeCount
	for pacing.SleepUntilMultiple(ctx, checkInterval) == nil {
		timeout := FailureTimeout.Get(w.runtime.Settings)
		select {
		case result := <-pendingProbe:
			pendingProbe, probeError = nil, result.err
			if successCount++; isDiskFailure(result.err) || result.duration > timeout/2 {
				successCount = 0
			}
		default:
		}
		if getErrors != nil {
			openError, writeError = getErrors()
		}
		if pendingProbe == nil {
			isSuspect := w.filesystem.hasFailedCall.Swap(false) || isFailed || writeError != nil || probeError != nil
			if isSuspect || (timeout > 0 && time.Since(probeTime) >= min(timeout, maxIdleProbeInterval)) {
				pendingProbe, probeTime = w.startProbe(), time.Now()
			}
		}
		err := errors.Join(openError, probeError)
		if !isDiskFailure(err) {
			workingTime = time.Now()
		}
		callAge := w.filesystem.getOldestCallAge()
		if timeout > 0 && max(callAge, time.Since(workingTime)) >= timeout {
			if !isFailed {
				w.heartbeats.SetHeartbeatsSuspended(true) // The log may be on the same disk.
				w.runtime.Logger.Error("the disk has failed; heartbeats are suspended until it works", "error", err, "blocked_for", callAge)
				requiredCount = min(requiredCount*relapseFactor, maxRecoveryProbeCount)
				// A call from before the recovery belongs to the previous failure.
				if upTime := time.Since(recoveryTime); upTime > relapseTimeoutCount*timeout || upTime < callAge {
					requiredCount = recoveryProbeCount
				}
			}
			isFailed, successCount = true, 0
		} else if timeout <= 0 || successCount >= requiredCount {
			if isFailed {
				isFailed, recoveryTime = false, time.Now()
			}
			w.heartbeats.SetHeartbeatsSuspended(false)
		}
	}
	return nil
}

func isDiskFailure(err error) bool {
	return err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT)
}

// startProbe runs checkDisk on a goroutine for which nothing waits, because it may never return.
func (w *Watchdog) startProbe() chan probeResult {
	results, startTime := make(chan probeResult, 1), time.Now()
	go func() {
		err := w.checkDisk()
		results <- probeResult{err: err, duration: time.Since(startTime)}
	}()
	return results
}

// checkDisk reads the identity file, and runs ProbeDisk, whose fsync no cache can answer. ProbeDisk
// decides, because one bad sector is no failed disk, unless the disk has no space for it.
func (w *Watchdog) checkDisk() error {
	readError := w.readUncached(w.filesystem.PathJoin(w.runtime.DataDirectory, node.IdentityFileName), make([]byte, 1))
	if errors.Is(readError, fs.ErrNotExist) || errors.Is(readError, io.EOF) {
		readError = nil
	}
	err := w.ProbeDisk()
	if err != nil && !isDiskFailure(err) {
		err = readError
	}
	w.isUnreadable.Store(err != nil && readError != nil)
	return err
}

// ProbeDisk writes, fsyncs and reads a temporary file in the data directory.
func (w *Watchdog) ProbeDisk() error {
	w.probeSlot <- struct{}{}
	defer func() { <-w.probeSlot }()
	path := w.filesystem.PathJoin(w.runtime.DataDirectory, probeFileName)
	file, err := w.filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	buffer := make([]byte, probeSize)
	rand.Read(buffer)
	_, err = file.Write(buffer)
	if err = errors.Join(err, file.SyncData(), file.Close()); err == nil {
		err = w.readUncached(path, buffer)
	}
	return errors.Join(err, w.filesystem.Remove(path))
}

func (w *Watchdog) readUncached(path string, buffer []byte) error {
	file, err := w.filesystem.Open(path)
	if err != nil {
		return err
	}
	pagecache.EvictRange(file, 0, 0)
	_, err = file.ReadAt(buffer, 0)
	return errors.Join(err, file.Close())
}

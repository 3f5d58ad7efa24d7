package storage

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/node"
	"github.com/tessera-drive/tessera/internal/segment"
	"github.com/tessera-drive/tessera/internal/settings"
	"github.com/tessera-drive/tessera/internal/wait"
)

const (
	diskProbeInterval = time.Second
	diskProbeFileName = "probe.tmp"
)

// DiskFailureTimeout keeps a running process with a dead disk from counting as a holder of its blocks.
var DiskFailureTimeout = settings.Duration("storage.disk_failure_timeout", time.Minute,
	"Duration of continuous disk errors after which a storage node counts as down, until its disk works again; 0 disables this.")

// watchDisk suspends the node's heartbeats while its disk has failed for DiskFailureTimeout, so that the
// control group replaces it like a dead node. It returns when ctx ends.
func watchDisk(ctx context.Context, runtime *node.Runtime, controlClient *control.Client, status *monitor) error {
	workingTime, wasFailed := time.Now(), false
	for wait.Sleep(ctx, diskProbeInterval) == nil {
		openError, writeError := status.getDiskErrors()
		if writeError != nil {
			writeError = probeDisk(runtime) // A node that is down receives no write that would clear the error.
		}
		err := errors.Join(openError, writeError)
		if err == nil || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			workingTime, err = time.Now(), nil
		}
		timeout := DiskFailureTimeout.Get(runtime.Settings)
		isFailed := err != nil && timeout > 0 && time.Since(workingTime) >= timeout
		if isFailed && !wasFailed {
			runtime.Logger.Error("the disk has failed; heartbeats are suspended until it works", "error", err)
		}
		controlClient.SetHeartbeatsSuspended(isFailed)
		wasFailed = isFailed
	}
	return nil
}

// probeDisk writes and fsyncs a temporary file beside the segments.
func probeDisk(runtime *node.Runtime) error {
	path := runtime.FS.PathJoin(runtime.DataDirectory, segment.DirectoryName, diskProbeFileName)
	file, err := runtime.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.SyncData(), file.Close(), runtime.FS.Remove(path))
}

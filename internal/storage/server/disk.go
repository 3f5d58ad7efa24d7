package server

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/datadir"

	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

const (
	fileCheckInterval  = 250 * time.Millisecond
	generationInterval = time.Minute
)

// diskWatcher tells the control group of lost segment files, by replacing the disk's ID.
type diskWatcher struct {
	runtime *node.Runtime
	store   *segment.Store
	// isRegistered gates the generation, which would otherwise hide an old disk from the registration.
	isRegistered func() bool
	// recordedFileCount counts the lost files for which the ID has been replaced.
	recordedFileCount atomic.Int64
}

func (w *diskWatcher) hasUnrecordedLoss() bool {
	return w.store.CountLostFiles() > w.recordedFileCount.Load() || errors.Is(w.runtime.Disk.CheckPath(), datadir.ErrMoved)
}

// run advances the disk's generation and looks for vanished segment files until ctx ends or
// the index is damaged. Only a restart rebuilds the index, because the stamps are lost with it.
func (w *diskWatcher) run(ctx context.Context, status *monitor) error {
	runtime, store := w.runtime, w.store
	generationTime, quarantinedFileCount := time.Now(), int64(0)
	for pacing.SleepUntilMultiple(ctx, fileCheckInterval) == nil {
		if err := store.GetIndexError(); err != nil {
			return fmt.Errorf("%w; the next start rebuilds it", err)
		}
		if loss := store.CheckFiles(); loss.SegmentCount > 0 {
			runtime.Logger.Error("segment files were deleted, replaced or truncated", "segment_count", loss.SegmentCount, "block_count", loss.BlockCount)
			status.addFileLoss(loss)
			quarantinedFileCount += int64(loss.SegmentCount)
		}
		if quarantinedFileCount > w.recordedFileCount.Load() && runtime.Disk.ReplaceDiskID() == nil {
			w.recordedFileCount.Store(quarantinedFileCount)
		}
		if time.Since(generationTime) >= generationInterval && w.isRegistered() {
			generationTime = time.Now()
			runtime.AdvanceDiskGeneration()
		}
	}
	return nil
}

package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// ReclaimableSpace is what an on-demand directory would free by finishing its uploads and evicting every file that it may.
type ReclaimableSpace struct {
	ByteCount int64
	// IsProgressing means that the server is reachable, and that some of those bytes are being hashed, uploaded, committed or released.
	IsProgressing bool
}

// MeasureReclaimableSpace omits the files for whose local paths isOpen is true. Its cost is linear in the number of entries.
func (e *Engine) MeasureReclaimableSpace(isOpen func(path string) bool) (space ReclaimableSpace, err error) {
	if err := e.local.UpdateLocalTree(); err != nil || e.local.GetPauseError() != nil {
		return space, err
	}
	space.ByteCount = e.retained.CountUnsettledBytes()
	space.IsProgressing = space.ByteCount > 0 || e.state.Commit != nil
	for node := range e.trees.All() {
		if node.Kind != localfs.KindFile || node.Local == nil || node.IsStub() || e.storage.IsRetainedAfterUpload(node) ||
			e.queue.IsBlocked(node) && !e.jobs.IsRunning(node) || isOpen(node.GetPath(tree.Local)) {
			continue
		}
		space.ByteCount += node.Local.Size
		space.IsProgressing = space.IsProgressing || e.jobs.IsRunning(node)
	}
	space.IsProgressing = space.IsProgressing && e.session.GetOfflineError() == nil
	return space, nil
}

// HasCompleteFiles reports whether the bytes of any synced file are on this device.
func (e *Engine) HasCompleteFiles() bool {
	for node := range e.trees.All() {
		if node.Kind == localfs.KindFile && node.Local != nil && !node.IsStub() && node.Local.Size > 0 {
			return true
		}
	}
	return false
}

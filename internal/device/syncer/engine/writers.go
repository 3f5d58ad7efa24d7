package engine

import (
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// writerState tracks the files that are open for writing. A write through a mapping causes no
// event. It sets the mtime only if the page was clean, and on tmpfs possibly never.
type writerState struct {
	// probeTimes holds, for each such file, when to check next whether it is still open.
	probeTimes map[*tree.Node]time.Time
	// descriptorChecks caches the search for a read-write descriptor, which is slow.
	descriptorChecks map[*tree.Node]descriptorCheck
}

type descriptorCheck struct {
	fingerprint localfs.Fingerprint
	isReadWrite bool
}

func newWriterState() writerState {
	return writerState{probeTimes: map[*tree.Node]time.Time{}, descriptorChecks: map[*tree.Node]descriptorCheck{}}
}

func (s *writerState) trackNode(node *tree.Node) {
	if _, isTracked := s.probeTimes[node]; !isTracked && node.Local != nil && node.HasFlag(tree.HashedWhileOpen) {
		s.probeTimes[node] = time.Time{}
	}
	if !node.NeedsHash() {
		delete(s.descriptorChecks, node)
	}
}

func (u *usageMonitor) handleDescriptorEvent(node *tree.Node, kind readbase.EventKind) {
	if kind == readbase.Released && node.HasFlag(tree.PresumedUnwritten) {
		node.SetFlag(tree.PresumedUnwritten, false)
		u.trees.MarkChanged(node)
	}
	if kind == readbase.Released && node.Local != nil && !node.NeedsHash() {
		node.SetFlag(tree.HashedWhileOpen, true) // The writer may have left the fingerprint unchanged.
		u.trees.MarkChanged(node)
	}
	if !node.NeedsHash() {
		u.writers.probeTimes[node] = time.Time{}
	}
}

// pollWriters requests scans of the open files that changed, and hashes a file again once its last writer has closed it.
func (u *usageMonitor) pollWriters() {
	for _, node := range tree.ListSortedNodes(u.writers.probeTimes) {
		if node.Local == nil {
			delete(u.writers.probeTimes, node)
			continue
		}
		path := node.GetPath(tree.Local)
		if _, err := localfs.StatExpected(u.config.Filesystem, path, node.Fingerprint); err != nil && !node.NeedsHash() {
			u.RequestScan(path, false)
		}
		if u.config.Now().Before(u.writers.probeTimes[node]) {
			continue
		}
		if u.writers.probeTimes[node] = u.config.Now().Add(maxIdleTime); u.config.Filesystem.IsOpen(path, localfs.OpenForWriting) {
			continue
		}
		if delete(u.writers.probeTimes, node); node.HasFlag(tree.HashedWhileOpen) {
			node.SetFlag(tree.HashedWhileOpen, false)
			u.trees.ClearContentID(node)
		}
	}
}

// mayHashWhileOpen reports whether node, unchanged for unchangedDuration, syncs although it is open for writing.
func (u *usageMonitor) mayHashWhileOpen(node *tree.Node, unchangedDuration time.Duration) bool {
	if unchangedDuration < u.config.GetMinOpenDelay() {
		return false
	}
	_, isLocked := u.findLockFile(node.Local.Location)
	return unchangedDuration >= u.config.GetOpenDelay(saves.OpenFile{HasLockFile: isLocked, IsEstablished: node.Synced != nil, IsReadWrite: func() bool {
		if u.writers.descriptorChecks[node].fingerprint != node.Fingerprint {
			u.writers.descriptorChecks[node] = descriptorCheck{node.Fingerprint, u.config.Filesystem.IsOpen(node.GetPath(tree.Local), localfs.OpenForUpdate)}
		}
		return u.writers.descriptorChecks[node].isReadWrite
	}})
}

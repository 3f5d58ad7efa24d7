package access

import (
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// WriterPollerConfig holds the dependencies of a WriterPoller.
type WriterPollerConfig struct {
	Trees      *tree.Tree
	Filesystem localfs.Filesystem
	Now        func() time.Time
	Inbox      inbox.ScanRequester
}

// WriterPoller tracks the files that are open for writing. A write through a mapping causes no
// event. It sets the mtime only if the page was clean, and on tmpfs possibly never.
type WriterPoller struct {
	WriterPollerConfig
	// probeTimes holds, for each such file, when to check next whether it is still open.
	probeTimes map[*tree.Node]time.Time
}

// NewWriterPoller returns a WriterPoller that tracks no node yet.
func NewWriterPoller(config WriterPollerConfig) *WriterPoller {
	return &WriterPoller{WriterPollerConfig: config, probeTimes: map[*tree.Node]time.Time{}}
}

// TrackNode follows every change of node.
func (s *WriterPoller) TrackNode(node *tree.Node) {
	if _, isTracked := s.probeTimes[node]; !isTracked && node.Local != nil && node.HasFlag(tree.HashedWhileOpen) {
		s.probeTimes[node] = time.Time{}
	}
}

func (s *WriterPoller) handleDescriptorEvent(node *tree.Node, kind readbase.EventKind) {
	if kind == readbase.Released && node.HasFlag(tree.PresumedUnwritten) {
		node.SetFlag(tree.PresumedUnwritten, false)
		s.Trees.MarkChanged(node)
	}
	if kind == readbase.Released && node.Local != nil && !node.NeedsHash() {
		node.SetFlag(tree.HashedWhileOpen, true) // The writer may have left the fingerprint unchanged.
		s.Trees.MarkChanged(node)
	}
	if !node.NeedsHash() {
		s.probeTimes[node] = time.Time{}
	}
}

// PollWriters requests scans of the open files that changed, and hashes a file again once its last writer has closed it.
func (s *WriterPoller) PollWriters() {
	for _, node := range tree.ListSortedNodes(s.probeTimes) {
		if node.Local == nil {
			delete(s.probeTimes, node)
			continue
		}
		path := node.GetPath(tree.Local)
		if _, err := localfs.StatExpected(s.Filesystem, path, node.Fingerprint); err != nil && !node.NeedsHash() {
			s.Inbox.RequestScan(path, false)
		}
		if s.Now().Before(s.probeTimes[node]) {
			continue
		}
		if s.probeTimes[node] = s.Now().Add(workqueue.MaxIdleTime); s.Filesystem.IsOpen(path, localfs.OpenForWriting) {
			continue
		}
		if delete(s.probeTimes, node); node.HasFlag(tree.HashedWhileOpen) {
			node.SetFlag(tree.HashedWhileOpen, false)
			s.Trees.ClearContentID(node)
		}
	}
}

package predecessors

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A file that moves to another namespace is a new file of this device there, although an application may still have an earlier version.

// MovedVersions holds the files with predecessors that have left a synced directory, by what a move keeps of them.
type MovedVersions interface {
	AddVersion(historyID string, stamp scanner.Stamp)
	// HasVersion reports whether a file with stamp may have come from another namespace.
	HasVersion(historyID string, stamp scanner.Stamp) bool
}

// TrackDeletion follows every change of node.
func (l *Log) TrackDeletion(node *tree.Node) {
	if l.MovedVersions != nil && node.Kind == localfs.KindFile && node.IsDeletedLocally() && l.HasPredecessor(node) {
		l.MovedVersions.AddVersion(l.State.HistoryID, scanner.Stamp{Size: node.Synced.Size, ModifiedTime: node.Synced.ModifiedTime})
	}
}

// hasForeignPredecessor reports whether the save of node may be based on a version in another namespace, which a job here cannot read.
func (l *Log) hasForeignPredecessor(node *tree.Node) bool {
	switch {
	case !node.IsRewritten():
		return false
	case !node.HasFlag(tree.AuthoredHere):
		return l.HasFormerFile != nil && l.HasFormerFile(node.GetPath(tree.Local))
	}
	return l.MovedVersions != nil && l.MovedVersions.HasVersion(l.State.HistoryID, scanner.Stamp{Size: node.Remote.Size, ModifiedTime: node.Remote.ModifiedTime})
}

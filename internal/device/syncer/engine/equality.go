package engine

import (
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// comparison holds the content IDs of three versions whose bytes a job has compared.
type comparison struct{ local, base, remote block.Hash }

func newComparison(file *transfer.File) comparison {
	return comparison{file.Content.ID, file.Base.Content.ID, file.Remote.Content.ID}
}

// describeVersions sets the versions whose bytes the local file of node may have.
func (s *jobScheduler) describeVersions(file *transfer.File, node *tree.Node) {
	if remote := s.trees.FindRemoteCounterpart(node); remote != nil {
		file.Remote = transfer.Version{Content: remote.Remote.Content, FileID: remote.FileID, Revision: remote.Revision, NodeID: remote.ID}
	}
	if node.Synced != nil && node.Synced.ID != file.Remote.Content.ID {
		file.Base = transfer.Version{Content: node.Synced.Content, FileID: node.FileID, NodeID: node.ID}
	} else if node.Synced != nil {
		file.Base = file.Remote
	}
	file.MayBeRestored = s.state.IsRestoreCheckPending && node.Synced != nil && node.Local.ModifiedTime < node.Synced.ModifiedTime
}

// needsComparison reports whether the remote file of node may have known bytes under another block list, and no job has checked that.
func (s *jobScheduler) needsComparison(node *tree.Node) bool {
	file := &transfer.File{Content: node.Local.Content}
	s.describeVersions(file, node)
	versions, remoteSize := newComparison(file), file.Remote.Content.Size
	isDecided := versions.remote.IsZero() || versions.remote == versions.local || versions.remote == versions.base
	return !isDecided && (remoteSize == file.Content.Size || remoteSize == file.Base.Content.Size) && s.comparisons[node] != versions
}

func (s *jobScheduler) completeComparison(node *tree.Node, file *transfer.File) {
	s.comparisons[node] = newComparison(file)
	if node.Local.ID != file.Content.ID {
		if node.Synced != nil && node.Synced.ID == node.Local.ID {
			// The same bytes have a new ID, so what was read or unread stays so.
			if node.Base == readbase.Pin(node.Synced.ID) {
				node.Base = readbase.Pin(file.Content.ID)
			}
			base := node.Synced.Content
			base.ID = file.Content.ID
			s.trees.SetSynced(node, node.Synced.WithContent(base))
		}
		s.trees.SetLocal(node, node.Local.WithContent(file.Content))
	}
	if file.IsRemoteUnchanged && node.Synced != nil && node.Synced.Content == file.Base.Content {
		base := file.Base.Content
		base.ID = file.Remote.Content.ID
		s.trees.SetSynced(node, node.Synced.WithContent(base))
	}
}

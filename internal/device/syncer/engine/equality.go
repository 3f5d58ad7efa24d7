package engine

import (
	"context"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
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

// compareVersions precedes each action. For a conflict or a download, it returns errPostponed until
// jobs have checked that no remote file merely has another block list for known bytes.
func (s *jobScheduler) compareVersions(ctx context.Context, action planner.Action) (err error) {
	var nodes []*tree.Node
	switch action.Kind {
	case planner.CopyConflict:
		nodes = s.trees.ListSubtree(tree.Local, action.Node)
	case planner.Download:
		nodes = []*tree.Node{action.Node}
	case planner.CopyGroup, planner.DownloadGroup, planner.DownloadPackage:
		nodes = action.Members
	}
	for _, node := range nodes {
		if node.Kind != localfs.KindFile || node.Local == nil || node.NeedsHash() {
			continue
		}
		file := s.describeFile(compareJob, node)
		versions, remoteSize := newComparison(file), file.Remote.Content.Size
		isDecided := versions.remote.IsZero() || versions.remote == versions.local || versions.remote == versions.base
		if isDecided || remoteSize != file.Content.Size && remoteSize != file.Base.Content.Size || s.comparisons[node] == versions {
			continue
		}
		if err = errPostponed; !s.isBusy(node) {
			_ = s.startJob(ctx, compareJob, node) // If its lane is full, a later pass starts it.
		}
	}
	return err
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

package engine

import (
	"cmp"
	"path"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// The server does not record some refusals under the idempotency key, and then refuses a cancellation too.
// A delayed attempt of that commit can be applied later. It is then this device's save, and no concurrent one.

// recordRefusedSaves runs when the engine gives up commit.
func (c *committer) recordRefusedSaves(commit *statedb.PendingCommit, problem *api.Problem) {
	if problem.Code != api.CodeForbidden && problem.Code != api.CodeStorageFull {
		return
	}
	for index, effect := range commit.Effects {
		if node, operation := effect.Node, commit.Operations[index]; !node.IsDirectory() && effect.Synced != nil && operation.Op != api.OpMove {
			c.config.Database.RecordRefusedSave(node.ID, operation.BaseRevision, effect.Synced.Content)
		}
	}
}

// applyOwnChange is applyFileState for a new revision by this device.
func (f *journalFollower) applyOwnChange(file api.FileInfo) error {
	var baseRevision api.Seq
	saved := f.trees.FindByFileID(file.FileID)
	if saved != nil {
		baseRevision = saved.Revision
	} else if parent := f.trees.FindByFileID(file.ParentID); parent != nil {
		saved = f.trees.FindChild(tree.Local, tree.Location{Parent: parent, Name: path.Base(file.Path)})
	}
	if err := f.applyFileState(file); err != nil || saved == nil {
		return err
	}
	node := f.trees.FindByFileID(file.FileID)
	if isAcknowledged := node.Synced != nil && node.Synced.Content == node.Remote.Content; !isAcknowledged && (node.Synced != nil || saved.Synced == nil && saved != node) &&
		f.config.Database.IsRefusedSave(saved.ID, baseRevision, node.Remote.Content) {
		node.SetFlag(tree.AuthoredHere, true)
		f.trees.SetSynced(node, cmp.Or(node.Synced, node.Remote).WithContent(node.Remote.Content)) // The planner binds a new file to it.
	}
	return nil
}

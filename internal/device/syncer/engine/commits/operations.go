package commits

import (
	"cmp"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/classifier"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// GetRemoteAddress expresses location relative to its nearest ancestor that exists on the server.
func GetRemoteAddress(location tree.Location) (parentID api.FileID, path string) {
	for path = location.Name; location.Parent.Remote == nil; {
		location = location.Parent.Local.Location
		path = location.Name + "/" + path
	}
	return location.Parent.FileID, path
}

// GetBaseRevision returns the revision after which a change to node, or beneath it, is a conflict.
func (c *Queue) GetBaseRevision(node *tree.Node) api.Seq {
	if node.IsDirectory() {
		return c.State.Cursor
	}
	return node.Revision
}

// NewPutOperation returns the put of version, without an address.
func NewPutOperation(version *tree.Entry, uploaded jobs.UploadedFile) api.Operation {
	operation := api.Operation{Op: api.OpPut, Blocks: uploaded.Blocks, Pages: uploaded.Pages}
	operation.ModifiedTime, operation.IsExecutable = time.Unix(0, version.ModifiedTime).UTC(), version.IsExecutable
	return operation
}

// BatchPut adds the put of version, whose blocks are uploaded, for node.
func (c *Queue) BatchPut(node *tree.Node, version *tree.Entry, uploaded jobs.UploadedFile) error {
	if err := c.BatchVersion(node, version, NewPutOperation(version, uploaded)); err != nil {
		return err
	}
	c.AttachBlocks(uploaded.AttachedBlocks)
	return nil
}

// BatchVersion addresses operation, which creates or replaces the remote entry of node with version.
func (c *Queue) BatchVersion(node *tree.Node, version *tree.Entry, operation api.Operation) error {
	if operation.Op == api.OpPut || operation.Op == api.OpSymlink {
		classifier.AddMark(&operation, c.Classifier.FindMark(node, version.ID))
	}
	switch {
	case node.Remote == nil:
		operation.ParentID, operation.Path = GetRemoteAddress(version.Location)
	case c.GetAction(node) == planner.MoveRemote:
		operation.FileID, operation.BaseRevision = node.FileID, node.Revision
		return c.AddOperation(planner.MoveRemote, node, operation, version)
	default:
		operation.FileID, operation.BaseRevision, version = node.FileID, node.Revision, node.Synced.WithContent(version.Content)
	}
	return c.AddOperation(planner.Upload, node, operation, version)
}

// NewMoveOperation returns the move of node, which may be created in the same commit, to destination.
func (c *Queue) NewMoveOperation(node *tree.Node, destination tree.Location) api.Operation {
	operation := api.Operation{Op: api.OpMove, BaseRevision: c.GetBaseRevision(node)}
	if node.Remote != nil {
		operation.FileID = node.FileID
	} else {
		operation.ParentID, operation.Path = GetRemoteAddress(node.Local.Location)
	}
	operation.DestinationParentID, operation.Destination = GetRemoteAddress(destination)
	return operation
}

// BatchMove adds the move of node to destination. kind is planner.MoveRemote or planner.VacateRemote.
func (c *Queue) BatchMove(kind planner.Kind, node *tree.Node, destination tree.Location) error {
	operation := c.NewMoveOperation(node, destination)
	if kind == planner.MoveRemote && node.IsMoved(tree.Local) {
		classifier.AddMark(&operation, c.Classifier.FindMoveMark(node))
	}
	err := c.AddOperation(kind, node, operation, node.Synced.WithLocation(destination))
	if err == nil && kind == planner.MoveRemote && planner.IsMovedAndEdited(node) {
		return c.moveDeletedCompanions(node)
	}
	return err
}

// moveDeletedCompanions keeps the locally deleted companions of primary beside it on the server, so that its edit and their deletion are one commit.
func (c *Queue) moveDeletedCompanions(primary *tree.Node) (err error) {
	for _, name := range companions.ListCompanionNames(primary.Remote.Name) {
		companion := c.Trees.FindChild(tree.Remote, tree.Location{Parent: primary.Remote.Parent, Name: name})
		if companion == nil || companion.Kind != localfs.KindFile || !companion.IsDeletedLocally() || companion.Remote.DiffersFrom(companion.Synced) ||
			c.IsBatched(companion) || c.Queue.IsDelayed(companion) {
			continue
		}
		destination := tree.Location{Parent: primary.Local.Parent, Name: companions.RenameCompanion(name, primary.Local.Name)}
		if companions.GetPrimaryName(destination.Name) == primary.Local.Name && !c.Trees.IsOccupied(tree.Remote, destination) {
			err = cmp.Or(err, c.BatchMove(planner.VacateRemote, companion, destination))
		}
	}
	return err
}

// BatchDeletion adds the deletion of the remote subtree node.
func (c *Queue) BatchDeletion(node *tree.Node) error {
	return c.AddOperation(planner.DeleteRemote, node, api.Operation{Op: api.OpDelete, FileID: node.FileID, BaseRevision: c.GetBaseRevision(node)}, nil)
}

// FindCommittableUpload returns the state in which node was uploaded, if that version needs no other file and fits into the batch.
func (c *Queue) FindCommittableUpload(node *tree.Node) (start tree.State, isFound bool) {
	uploaded, isFound := c.Jobs.FindStandaloneUpload(node)
	return uploaded.StartState, isFound && c.HasRoom(1, uploaded.CountRefs())
}

// BatchUploadedVersion executes planner.CommitUploaded.
func (c *Queue) BatchUploadedVersion(node *tree.Node) error {
	uploaded, _ := c.Jobs.FindStandaloneUpload(node)
	c.Jobs.DropStandaloneUpload(node)
	return c.BatchPut(node, uploaded.StartState.Local, uploaded)
}

// AppendGuards adds operations that have no effect on a node, such as the guard of a package. The root stands for that.
func (c *Queue) AppendGuards(operations ...api.Operation) {
	for _, operation := range operations {
		c.AppendOperation(operation, c.Trees.Root(), nil)
	}
}

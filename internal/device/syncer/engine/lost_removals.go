package engine

import (
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A new history keeps the file IDs, revisions and times of the commits that it shares with the former one. If a listed
// entry precedes a move that this device has seen, it becomes the base, and the planner repeats that move.
// A deletion is never repeated: it may have depended on a copy in another namespace, which the new history lacks.

// recordRemoval runs before change, which is not yet converted for a subdirectory, is applied.
func (f *journalFollower) recordRemoval(entry api.JournalEntry, change api.Change) error {
	root, isMove := f.trees.FindByFileID(change.FileID), change.Op == api.ChangeMove
	if root == nil || root.Remote == nil || root.ID == tree.RootID || !isMove && change.Op != api.ChangeDelete && change.Op != api.ChangePurge {
		return nil
	}
	removed, removalTime := []*tree.Node{root}, localfs.ConvertTime(entry.Time)
	if !isMove {
		removed = f.trees.ListSubtree(tree.Remote, root)
	}
	for _, node := range removed {
		if err := f.config.Database.RecordVacancy(node.Remote.Parent.FileID, node.Remote.Name, describeVacancy(node, removalTime)); err != nil {
			return err
		}
	}
	return nil
}

// recordFormerEntries runs before the trees of the former history are discarded.
func (f *journalFollower) recordFormerEntries() error {
	f.formerEntries = map[api.FileID]statedb.FormerEntry{}
	for node := range f.trees.All() {
		switch {
		case node.Local == nil || node.Synced == nil || node.Remote == nil:
		case node.Local.Location == node.Remote.Location:
			f.formerEntries[node.FileID] = statedb.FormerEntry{
				Node: node, Identity: node.Fingerprint.Identity, Revision: node.Revision, ParentID: node.Remote.Parent.FileID, Name: node.Remote.Name,
			}
		case node.Synced.Location == node.Remote.Location: // The uncommitted move follows node.Revision, and no history has its location.
			f.formerEntries[node.FileID] = statedb.FormerEntry{Node: node, Identity: node.Fingerprint.Identity, Revision: node.Revision + 1}
		}
	}
	return f.config.Database.ReplaceFormerEntries(f.formerEntries)
}

// findLostMove returns the local node of a listed file that the former history has moved since, or nil.
func (f *journalFollower) findLostMove(file api.FileInfo) *tree.Node {
	former := f.formerEntries[file.FileID]
	if file.Revision >= former.Revision || localfs.ConvertTime(file.Time) > f.state.FormerCursorTime || file.ParentID == former.ParentID && path.Base(file.Path) == former.Name {
		return nil
	}
	node := former.Node
	if node.Local == nil || node.Fingerprint.Identity != former.Identity || node.Kind != localKinds[file.Kind] ||
		!node.IsDirectory() && !f.config.Database.IsFormerVersion(node.GetPath(tree.Local), convertContent(file, nil)) {
		return nil
	}
	return node
}

// applyListedFile is applyFileState for a listing of the whole tree.
func (f *journalFollower) applyListedFile(file api.FileInfo) error {
	moved := f.findLostMove(file)
	if moved != nil {
		f.trees.SetFileID(moved, file.FileID)
	}
	if err := f.applyFileState(file); err != nil || f.state.FormerCursorTime == 0 {
		return err
	}
	node := f.trees.FindByFileID(file.FileID)
	if moved != nil {
		f.trees.SetSynced(node, node.Remote)
	}
	return nil
}

// finishListing withdraws the moves that would collide with other entries or enter a package. Those are matched by path instead.
func (f *journalFollower) finishListing() {
	if f.formerEntries = nil; f.state.FormerCursorTime == 0 {
		return
	}
	remoteNodes := f.trees.ListSubtree(tree.Remote, f.trees.Root())[1:]
	for _, node := range remoteNodes {
		if node.Local == nil {
			continue
		}
		crossesBoundary := findPackagePath(tree.Local, node.Local.Parent) != findPackagePath(tree.Remote, node.Remote.Parent)
		if occupant := f.findByPath(tree.Remote, node.GetPath(tree.Local)); crossesBoundary && !f.canLeavePackage(node, node, tree.Local) || occupant != nil && occupant.Synced == nil {
			f.transferLocal(node, f.trees.AddNode(node.Kind))
			f.trees.SetSynced(node, nil)
		}
	}
}

// canLeavePackage reports whether a move between the nodes local and remote, whose destination is on side destination, ends outside all packages and moves none.
// A collision at the destination would otherwise rename a member, and the saves of two packages could wait for each other.
func (f *journalFollower) canLeavePackage(local, remote *tree.Node, destination tree.Side) bool {
	moved := local
	if destination == tree.Remote {
		moved = remote
	}
	hasPackage := func(side tree.Side, root *tree.Node) bool {
		return slices.ContainsFunc(f.trees.ListSubtree(side, root), func(node *tree.Node) bool { return node.IsDirectory() && names.IsPackage(node.GetEntry(side).Name) })
	}
	return planner.FindPackage(destination, moved) == nil && !hasPackage(tree.Local, local) && !hasPackage(tree.Remote, remote)
}

// findPackagePath returns "" if directory is in no package.
func findPackagePath(side tree.Side, directory *tree.Node) string {
	if root := planner.FindPackage(side, directory); root != nil {
		return root.GetPath(side)
	}
	return ""
}

func (d *syncedDirectory) findByPath(side tree.Side, entryPath string) *tree.Node {
	if entryPath == "." {
		return d.trees.Root()
	}
	parent := d.findByPath(side, path.Dir(entryPath))
	if parent == nil {
		return nil
	}
	return d.trees.FindChild(side, tree.Location{Parent: parent, Name: path.Base(entryPath)})
}

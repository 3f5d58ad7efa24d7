package engine

import (
	"path"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// The deletions and moves in the journal are stored as hints, for a restore of the device or of the cluster.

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
		if !isMove && !node.IsDirectory() {
			if err := f.config.Database.RecordSupersededVersion(node.FileID, node.Remote.Content); err != nil {
				return err
			}
		}
	}
	return nil
}

// locateRemoteDocument returns the location of the package or primary file to which the remote entry at location belongs.
func locateRemoteDocument(location tree.Location) tree.Location {
	if root := tree.FindPackage(tree.Remote, location.Parent); root != nil {
		return root.Remote.Location
	}
	return tree.Location{Parent: location.Parent, Name: companions.GetPrimaryName(location.Name)}
}

// recordDeletedMembers runs before the changes of entry are applied. A commit that deletes part of a package or group
// and writes another part is one save, as is one that replaces a package. No move to another namespace looks like that.
func (f *journalFollower) recordDeletedMembers(entry api.JournalEntry) error {
	deletedByDocument := map[tree.Location][]*tree.Node{}
	for _, change := range entry.Changes {
		if node := f.trees.FindByFileID(change.FileID); change.Op == api.ChangeDelete && node != nil && node.Remote != nil && node.ID != tree.RootID {
			if document := locateRemoteDocument(node.Remote.Location); document != node.Remote.Location || tree.FindPackage(tree.Remote, node) == node {
				deletedByDocument[document] = append(deletedByDocument[document], f.trees.ListSubtree(tree.Remote, node)...)
			}
		}
	}
	for _, change := range entry.Changes {
		parent := f.trees.FindByFileID(change.ParentID)
		if len(deletedByDocument) == 0 || parent == nil || parent.Remote == nil {
			continue
		}
		document := locateRemoteDocument(tree.Location{Parent: parent, Name: path.Base(change.Path)})
		deleted := deletedByDocument[document]
		isReplacement := change.Op == api.ChangeMove && len(deleted) > 0 && deleted[0].Remote.Location == document
		if change.Op != api.ChangeCreate && change.Op != api.ChangeUpdate && !isReplacement {
			continue
		}
		for _, node := range deleted {
			if err := f.config.Database.RecordDeletedMember(node); err != nil {
				return err
			}
		}
		delete(deletedByDocument, document)
	}
	return nil
}

package fork

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Revert describes lost saves that returned a file to data that it had before. A device that saw only
// the saves in between takes that data for their base, and resubmits one over it, however much later it returns.
type Revert struct {
	// DataPrefix is that of the Version to which the file returned.
	DataPrefix uint64 `json:"data"`
	// Undone are the versions in between that the new history has not had yet, oldest first.
	Undone []Version `json:"undone"`
}

func (v Version) hasSameData(other Version) bool { return v.DataPrefix == other.DataPrefix }

// findRevert returns the Revert that acknowledged makes of its ancestors, or the zero value.
func findRevert(ancestors []Version, acknowledged Version) Revert {
	if index := slices.IndexFunc(ancestors, acknowledged.hasSameData); index >= 0 {
		if undone := slices.DeleteFunc(slices.Clone(ancestors[index:]), acknowledged.hasSameData); len(undone) > 0 {
			return Revert{DataPrefix: acknowledged.DataPrefix, Undone: undone}
		}
	}
	return Revert{}
}

// isCurrent reports whether entry has the data of the revert, and an undone version can still arrive.
func (r Revert) isCurrent(entry *tree.Entry) bool {
	return len(r.Undone) > 0 && entry != nil && GetVersion(entry.Content).DataPrefix == r.DataPrefix
}

// findVersion returns the first index of version in r.Undone, or -1. Hints have only the last mtime of each data, so an earlier one matches too.
func (r Revert) findVersion(version Version) int {
	return slices.IndexFunc(r.Undone, func(undone Version) bool {
		return undone.DataPrefix == version.DataPrefix && version.ModifiedTime <= undone.ModifiedTime
	})
}

// removeVersion returns r without the first occurrence of version.
func (r Revert) removeVersion(version Version) Revert {
	if index := r.findVersion(version); index >= 0 {
		r.Undone = slices.Concat(r.Undone[:index], r.Undone[index+1:])
	}
	return r
}

// addRevert records the Revert that node.Synced makes of ancestors, if any. An uncommitted return to one of them, as by the move
// of an older copy, takes precedence: it keeps that version's mtime, so other devices take its commit for a resubmission.
func (r *Rewind) addRevert(node *tree.Node, ancestors []Version) {
	last := GetVersion(node.Synced.Content)
	isLocal := func(ancestor Version) bool {
		return ancestor == GetVersion(node.Local.Content) || node.NeedsHash() && ancestor.ModifiedTime == node.Local.ModifiedTime
	}
	if node.Local != nil && !isLocal(last) {
		if index := slices.IndexFunc(ancestors, isLocal); index >= 0 {
			ancestors, last = slices.Concat(ancestors, []Version{last}), ancestors[index]
		}
	}
	if revert := findRevert(ancestors, last); len(revert.Undone) > 0 {
		change, _ := r.changes.FindRecord(node.ID)
		change.Revert = revert
		r.changes.SetRecord(node.ID, change)
	}
}

// reopenRevert returns change with the local entry of node as a lost save that follows the remote one, if that is an undone version.
func reopenRevert(node *tree.Node, change LostChange) LostChange {
	version := GetVersion(node.Remote.Content)
	if change.Revert.isCurrent(node.Local) && change.Revert.isCurrent(node.Synced) && change.Revert.findVersion(version) >= 0 && !slices.Contains(change.Versions, version) {
		change.Acknowledged = GetVersion(node.Local.Content)
		change.Versions = []Version{version, change.Acknowledged}
	}
	return change
}

// requireCommit makes the lost save of node count as an edit although it has the data of its base.
// Its commit then conflicts with the saves and deletions that it undid, which other devices may resubmit.
func requireCommit(node *tree.Node) { node.SetFlag(tree.OverwrittenByMove, true) }

// isRecreated reports whether the lost creation of node has the path and the data of another listed file.
func (r *Rewind) isRecreated(node *tree.Node) bool {
	if r.precision == Unknown || node.Local == nil || node.Remote != nil || node.IsDirectory() || !r.HasChange(node) {
		return false
	}
	listed := r.findRemoteCounterpart(node)
	return listed != nil && listed.Local == nil && listed.Remote.HasSameData(node.Local.Content)
}

// findRemoteCounterpart returns node if it has a remote entry, or else the node whose remote entry is where its local one would go, or nil.
func (r *Rewind) findRemoteCounterpart(node *tree.Node) *tree.Node {
	if node.Remote != nil {
		return node
	}
	parent := r.findRemoteCounterpart(node.Local.Parent)
	if parent == nil {
		return nil
	}
	return r.trees.FindChild(tree.Remote, tree.Location{Parent: parent, Name: node.Local.Name})
}

// hasUnsentSave reports whether the new history lacks the acknowledged save of node, which has change.
func hasUnsentSave(node *tree.Node, change LostChange) bool {
	return len(change.Versions) > 0 && node.Local != nil && node.Synced != nil && !node.IsDirectory() &&
		(node.HasFlag(tree.OverwrittenByMove) || change.Acknowledged.DataPrefix != GetVersion(node.Synced.Content).DataPrefix)
}

// ApplySave runs before another device's save of content becomes the remote entry of node.
// Unless the lost save of node is known to follow it, the two conflict, even if content has the data of their base.
func (t *Tracker) ApplySave(node *tree.Node, content tree.Content) {
	change, _ := t.changes.FindRecord(node.ID)
	if change.IsDeletion && node.Local == nil { // The save may repeat a lost commit that undid the deletion.
		change.IsHeld = true
		t.changes.SetRecord(node.ID, change)
	}
	if !hasUnsentSave(node, change) || node.Remote == nil {
		return
	}
	version := GetVersion(content)
	switch {
	case version.hasSameData(change.Acknowledged):
		node.SetFlag(tree.OverwrittenByMove, false)
	case version == GetVersion(node.Synced.Content):
		if content.IsExecutable == node.Synced.IsExecutable {
			t.discardBase(node)
		}
	case !slices.Contains(change.Versions, version) && (!change.Revert.isCurrent(node.Synced) || change.Revert.findVersion(version) < 0):
		t.discardBase(node)
	}
}

// ApplyRebinding runs once node has got the local entry of another one. isRewritten means that the new history has a save of node, which could not be applied before.
func (t *Tracker) ApplyRebinding(node *tree.Node, isRewritten bool) {
	if isRewritten {
		t.ApplySave(node, node.Remote.Content)
		t.AdvanceBase(node)
	}
}

// ApplyDeletion runs before the remote entry of node is deleted. A lost save wins over that, even if it has the data of its base.
func (t *Tracker) ApplyDeletion(node *tree.Node) {
	if change, _ := t.changes.FindRecord(node.ID); hasUnsentSave(node, change) && node.Local.HasSameData(node.Synced.Content) {
		t.discardBase(node)
	}
}

// MarkReplacedMember precedes TransferChange for the package member target. If a staged upload has created target in the new history,
// its file ID hides which saves it has followed and undone. The lost save of source then marks the revision that it replaces.
func (t *Tracker) MarkReplacedMember(source, target *tree.Node) {
	change, _ := t.changes.FindRecord(source.ID)
	if len(change.Versions) > 0 && source.Remote == nil && !source.IsDirectory() && !t.HasChange(target) && !source.Local.HasSameData(target.Remote.Content) {
		t.KeepMark(source, Mark{FileID: target.FileID, Revision: target.Revision})
	}
}

func (t *Tracker) discardBase(node *tree.Node) {
	content := node.Synced.Content
	content.ID = readbase.UnknownContentID
	t.trees.SetSynced(node, node.Synced.WithContent(content))
}

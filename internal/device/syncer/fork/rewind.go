// Package fork carries the trees of a device over to a new history of its namespace, which a restore or
// a forced recovery has started. It has no I/O, clock or goroutine.
//
// The two histories are equal up to the fork seq. A Rewind sets the remote tree and the merge bases to the
// listing at that seq, by file ID. What only the former history had then differs from its base on the local side,
// and the planner commits it like any local change. The journal of the new history follows as remote changes.
// A Tracker remembers which local changes are such lost ones. journal/fork-seq.md has the reasons.
package fork

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Precision says how the seq of a listing relates to the fork.
type Precision uint8

const (
	// Recorded is a seq that the server's fork records show to be in both histories.
	Recorded Precision = iota
	// Estimated comes from the times of entries, and is too high if a clock went back. An entry
	// is a base only if Hints show that the device has seen it.
	Estimated
	// Unknown is a seq that may follow the fork, such as the end of the journal. An entry is a base only if it equals the former base.
	Unknown
)

// ListedEntry is one entry of the listing at the fork.
type ListedEntry struct {
	FileID, ParentID, ConflictOf api.FileID
	Name                         string
	Kind                         localfs.Kind
	Content                      tree.Content
	Revision                     api.Seq
	// IsStaged marks part of an unfinished upload of a package, which no local entry descends from.
	IsStaged bool
	// isDisplaced marks a file without a node, whose location a directory had later in the former history.
	// A successor that is a file would be rebound to it, and would overwrite it at the destination of a resubmitted move.
	isDisplaced bool
}

// Rewind collects a listing, and then applies it at once. The trees must not change in between.
type Rewind struct {
	*Tracker
	// IsPartial means that the remote tree has omitted some directories. An entry without a node may then never have been on this device.
	IsPartial bool
	seq       api.Seq
	precision Precision
	// hasUnreadCommit means that bases may be newer than the remote tree, because a commit is acknowledged and its entry is not yet read.
	hasUnreadCommit bool
	// listedNodes has a key for each listed file ID. The value is nil if no node stands for it yet.
	listedNodes map[api.FileID]*tree.Node
	// changedEntries are the entries that differ from the remote tree, parents first.
	changedEntries []ListedEntry
}

// StartRewind returns a Rewind to the listing at seq.
func (t *Tracker) StartRewind(seq api.Seq, precision Precision, hasUnreadCommit bool) *Rewind {
	root := t.trees.Root()
	return &Rewind{Tracker: t, seq: seq, precision: precision, hasUnreadCommit: hasUnreadCommit, listedNodes: map[api.FileID]*tree.Node{root.FileID: root}}
}

// AddEntry changes no tree. It returns false if listed is a duplicate, or precedes its parent.
func (r *Rewind) AddEntry(listed ListedEntry) bool {
	parent, hasParent := r.listedNodes[listed.ParentID]
	if _, isDuplicate := r.listedNodes[listed.FileID]; isDuplicate || !hasParent {
		return false
	}
	node := r.trees.FindByFileID(listed.FileID)
	isInPlace := node != nil && node.Remote != nil && node.Remote.Location == tree.Location{Parent: parent, Name: listed.Name}
	// The restores of format version 1 reuse the file IDs that follow the fork.
	if node != nil && (node.Kind != listed.Kind || r.precision == Unknown && !isInPlace || listed.IsStaged && node.Local != nil) {
		node = nil
	}
	if node == nil && parent != nil && listed.Kind != localfs.KindDirectory && r.precision == Recorded {
		successor := r.trees.FindChild(tree.Remote, tree.Location{Parent: parent, Name: listed.Name})
		listed.isDisplaced = successor != nil && successor.IsDirectory() && successor.Local != nil && successor.Revision > r.seq
	}
	r.listedNodes[listed.FileID] = node
	isUnchanged := node != nil && isInPlace && node.Revision == listed.Revision && node.Remote.Content == listed.Content && node.ConflictOf == listed.ConflictOf
	if !isUnchanged || r.hasUnreadCommit && node.Synced != node.Remote {
		r.changedEntries = append(r.changedEntries, listed)
	}
	return true
}

// Apply changes the trees, and returns the nodes that it has changed.
func (r *Rewind) Apply() (changed []*tree.Node) {
	for id, change := range r.changes.All() {
		if change.Mark.Revision > r.seq || r.precision != Recorded {
			change.Mark = Mark{} // The new history may not have its revision.
			r.changes.SetRecord(id, change)
		}
	}
	onChange := r.trees.OnChange
	r.trees.OnChange = nil // Until the end, the remote entries form no tree.
	for node := range r.trees.All() {
		if r.listedNodes[node.FileID] != node && (node.FileID != 0 || node.Remote != nil || node.Synced != nil || node.ConflictOf != 0) {
			r.detachNode(node)
			changed = append(changed, node)
		}
		if node.HasFlag(tree.OwnConflictCopy) { // A resubmitted version that loses does not continue this copy, and must not replace it.
			node.SetFlag(tree.OwnConflictCopy, false)
			changed = append(changed, node)
		}
	}
	for _, listed := range r.changedEntries {
		changed = append(changed, r.applyEntry(listed))
	}
	r.recordSources()
	r.trees.OnChange = onChange
	for _, node := range changed {
		if r.isRecreated(node) {
			requireCommit(node)
		}
		r.trees.MarkChanged(node)
	}
	return changed
}

// recordSources finds the content of each stub with a lost change in the listing. A lost commit may have given it to another file.
func (r *Rewind) recordSources() {
	stubIDsByContent := map[block.Hash][]tree.NodeID{}
	for id := range r.changes.All() {
		if node := r.trees.FindByID(id); node != nil && node.IsStub() {
			stubIDsByContent[node.Local.ID] = append(stubIDsByContent[node.Local.ID], id)
		}
	}
	if len(stubIDsByContent) == 0 {
		return
	}
	sources := map[block.Hash]Source{}
	for node := range r.trees.All() {
		if node.Kind != localfs.KindFile || node.Remote == nil || stubIDsByContent[node.Remote.ID] == nil {
			continue
		}
		if earlier, isFound := sources[node.Remote.ID]; !isFound || node.FileID < earlier.FileID { // The order of All must not matter.
			sources[node.Remote.ID] = Source{FileID: node.FileID, Revision: node.Revision}
		}
	}
	for contentID, source := range sources {
		for _, id := range stubIDsByContent[contentID] {
			change, _ := r.changes.FindRecord(id)
			change.Source = source
			r.changes.SetRecord(id, change)
		}
	}
}

// detachNode makes a local entry that the listing lacks a new one.
func (r *Rewind) detachNode(node *tree.Node) {
	isDeletedBeforeFork := node.Remote == nil && node.Synced != nil && node.Revision != 0 && node.Revision <= r.seq
	if isDeletedBeforeFork && r.precision == Recorded && !r.hasUnreadCommit {
		return
	}
	if node.Local != nil && node.Synced != nil {
		ancestors := r.listAncestors(node)
		r.addChange(node, ancestors)
		r.addRevert(node, ancestors)
	}
	node.SetFlag(tree.AuthoredHere|tree.OverwrittenByMove|tree.RewrittenRemotely, false)
	r.setConflictLink(node, 0)
	r.trees.SetEntries(node, node.Local, nil, nil)
	r.trees.SetFileID(node, 0)
	node.Revision = 0
}

// setConflictLink makes the next operation on node repeat a link that the listing lacks. If the listing
// also lacks the original, the link has no file ID, and the engine finds the original by name.
func (r *Rewind) setConflictLink(node *tree.Node, listedOriginalID api.FileID) {
	isLost := node.ConflictOf != 0 && listedOriginalID == 0 && node.Local != nil
	if isLost {
		node.SetFlag(tree.UnsentConflict, true)
	}
	if !isLost || r.listedNodes[node.ConflictOf] == nil {
		node.ConflictOf = listedOriginalID
	}
}

func (r *Rewind) applyEntry(listed ListedEntry) *tree.Node {
	node := r.listedNodes[listed.FileID]
	if node == nil {
		node = r.trees.AddNode(listed.Kind)
		r.trees.SetFileID(node, listed.FileID)
		r.listedNodes[listed.FileID] = node
	}
	entry := &tree.Entry{Location: tree.Location{Parent: r.listedNodes[listed.ParentID], Name: listed.Name}, Content: listed.Content}
	isDeleted := node.Local == nil && node.Remote == nil && !listed.IsStaged
	var base *tree.Entry
	if !isDeleted && node.Synced != nil {
		base = r.rewindBase(node, entry, listed.Revision)
	} else if isDeleted && (r.precision == Recorded && !r.IsPartial || listed.isDisplaced || r.precision != Unknown && r.hints.HasLeftLocation(listed.FileID, listed.ParentID, listed.Name)) {
		base = entry
	}
	r.setConflictLink(node, listed.ConflictOf)
	node.Revision = listed.Revision
	r.trees.SetEntries(node, node.Local, base, entry)
	if isDeleted && base != nil {
		r.changes.SetRecord(node.ID, LostChange{
			IsDeletion: true, IsHeld: !r.hints.IsDeletedMember(node),
			Versions: listVersionsAfter(r.hints.ListSupersededVersions(node.FileID), GetVersion(entry.Content)),
		})
	}
	return node
}

// rewindBase returns the base of node once its remote entry is entry, or nil if the two have no known order.
func (r *Rewind) rewindBase(node *tree.Node, entry *tree.Entry, revision api.Seq) *tree.Entry {
	base, listedVersion := *node.Synced, GetVersion(entry.Content)
	if r.precision == Unknown {
		if base.HasSameData(entry.Content) {
			return node.Synced
		}
		r.addChange(node, nil)
		return nil
	}
	isCurrent := node.Remote != nil && node.Remote.HasSameData(base.Content)
	ancestors := r.listAncestors(node)
	hasLostRevision := revision < node.Revision || r.hasUnreadCommit && node.Synced != node.Remote
	if hasLostRevision {
		r.addRevert(node, ancestors[max(0, slices.Index(ancestors, listedVersion)):])
	}
	switch {
	case !isCurrent && !r.hasUnreadCommit && node.Remote != nil && node.Remote.Content == entry.Content:
		// The pending download has survived.
	case base.HasSameData(entry.Content), slices.Contains(ancestors, listedVersion), isCurrent && r.precision == Recorded:
		base.Content = entry.Content
	case slices.Contains(r.hints.ListSupersededVersions(node.FileID), listedVersion), node.Remote != nil && node.Remote.HasSameData(entry.Content):
		// entry lies between the base and a pending download.
	default:
		r.addChange(node, ancestors)
		return nil
	}
	// A base that has yet to follow a remote move stays, so that the local entry follows entry instead.
	if r.hasUnreadCommit || !node.IsMoved(tree.Remote) && (r.precision == Recorded || revision < node.Revision) {
		base.Location = entry.Location
	}
	isReverted := hasLostRevision && node.Local != nil && node.Synced.HasSameData(entry.Content) && slices.ContainsFunc(ancestors, listedVersion.hasSameData)
	if isReverted {
		requireCommit(node)
	}
	if base != *node.Synced || isReverted {
		r.addChange(node, listVersionsAfter(ancestors, listedVersion))
	}
	return &base
}

// listAncestors returns the versions that are known to precede node.Synced, oldest first.
func (r *Rewind) listAncestors(node *tree.Node) []Version {
	if node.IsDirectory() {
		return nil
	}
	versions := r.hints.ListSupersededVersions(node.FileID)
	if node.Remote != nil {
		isBaseNewer := r.hasUnreadCommit && len(versions) > 0 && versions[len(versions)-1] == GetVersion(node.Remote.Content)
		if isBaseNewer || node.Remote.HasSameData(node.Synced.Content) {
			return versions
		}
	}
	return versions[:max(0, slices.Index(versions, GetVersion(node.Synced.Content)))]
}

// addChange records that the former history had acknowledged node.Synced, after ancestors. A record from an earlier Rewind continues from there.
func (r *Rewind) addChange(node *tree.Node, ancestors []Version) {
	synced := GetVersion(node.Synced.Content)
	change, isFound := r.changes.FindRecord(node.ID)
	if !isFound || !change.IsDeletion && change.Acknowledged == (Version{}) {
		change.Acknowledged = synced
	}
	change.FileID, change.Versions = node.FileID, slices.Concat(ancestors, []Version{synced}, change.Versions)
	r.changes.SetRecord(node.ID, change)
}

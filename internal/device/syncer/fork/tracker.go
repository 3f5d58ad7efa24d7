package fork

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Version identifies one save of a file or symlink.
type Version struct {
	// DataPrefix is the first 8 bytes of the content ID, or of the hash of the target.
	DataPrefix   uint64 `json:"data"`
	ModifiedTime int64  `json:"mtime"`
}

// GetVersion returns the Version of content.
func GetVersion(content tree.Content) Version {
	if content.Target != "" {
		content.ID = block.Sum([]byte(content.Target))
	}
	return Version{binary.BigEndian.Uint64(content.ID[:8]), content.ModifiedTime}
}

// listVersionsAfter returns what follows the last occurrence of version, or all of versions if there is none.
func listVersionsAfter(versions []Version, version Version) []Version {
	for index, candidate := range slices.Backward(versions) {
		if candidate == version {
			return versions[index+1:]
		}
	}
	return versions
}

// LostChange describes a node whose local entry, or its absence, only a former history has acknowledged.
type LostChange struct {
	// FileID is that of the node in the former history.
	FileID api.FileID `json:"file_id,omitempty"`
	// Versions lead from the base to Acknowledged. Other devices may resubmit any of them.
	Versions     []Version `json:"versions,omitempty"`
	Acknowledged Version   `json:"acknowledged,omitzero"`
	IsDeletion   bool      `json:"deletion,omitempty"`
	// IsHeld marks a deletion that needs a user's confirmation. It may have been the second half of a move
	// to another namespace, whose first half is lost too.
	IsHeld bool `json:"held,omitempty"`
	// IsPurged means that the file was purged since, so no conflict copy may upload the Acknowledged version.
	IsPurged bool `json:"purged,omitempty"`
	// Mark is the supersession mark that the lost save had, or that it needs in the new history. Without it, the resubmission would replace that revision silently.
	Mark Mark `json:"mark,omitzero"`
	// Source has the content of a stub in the new history, which may lack the revision that the stub names.
	Source Source `json:"source,omitzero"`
	// Revert is the only field that is kept while the node is in sync.
	Revert Revert `json:"revert,omitzero"`
}

// Mark names a superseded revision of the new history.
type Mark struct {
	FileID   api.FileID `json:"file_id"`
	Revision api.Seq    `json:"revision"`
}

// Source names a revision of the listing at the fork.
type Source struct {
	FileID   api.FileID `json:"file_id"`
	Revision api.Seq    `json:"revision"`
}

// Table stores the lost changes.
type Table interface {
	FindRecord(id tree.NodeID) (LostChange, bool)
	SetRecord(id tree.NodeID, change LostChange)
	DeleteRecord(id tree.NodeID)
	All() iter.Seq2[tree.NodeID, LostChange]
}

// Hints is what the device has seen in the journal. A missing hint costs a conflict copy, a confirmation or a returning file.
type Hints interface {
	// ListSupersededVersions returns the versions before the current one, oldest first.
	ListSupersededVersions(fileID api.FileID) []Version
	// HasLeftLocation reports whether fileID has ever been moved or deleted from name in the directory parentID.
	HasLeftLocation(fileID, parentID api.FileID, name string) bool
	// IsDeletedMember reports whether a save of its package or group has deleted the remote entry of node.
	IsDeletedMember(node *tree.Node) bool
}

// Tracker follows each lost change until its node is in sync.
type Tracker struct {
	trees   *tree.Tree
	changes Table
	hints   Hints
}

// NewTracker returns a Tracker that owns changes.
func NewTracker(trees *tree.Tree, changes Table, hints Hints) *Tracker {
	return &Tracker{trees: trees, changes: changes, hints: hints}
}

// TrackNode follows every change of node.
func (t *Tracker) TrackNode(node *tree.Node) {
	if (!node.IsInSync() || node.HasFlag(tree.OverwrittenByMove)) && (node.Local != nil || node.Synced != nil) {
		return
	}
	if change, _ := t.changes.FindRecord(node.ID); change.Revert.isCurrent(node.Local) {
		t.changes.SetRecord(node.ID, LostChange{Revert: change.Revert})
	} else {
		t.changes.DeleteRecord(node.ID)
	}
}

// HasChange reports whether node has a lost change.
func (t *Tracker) HasChange(node *tree.Node) bool {
	_, isFound := t.changes.FindRecord(node.ID)
	return isFound
}

// IsResubmitted reports whether the local content of node, or its absence, is a lost change and not the work of this device's user.
func (t *Tracker) IsResubmitted(node *tree.Node) bool {
	change, isFound := t.changes.FindRecord(node.ID)
	if node.Local == nil {
		return change.IsDeletion
	}
	return isFound && change.Acknowledged == GetVersion(node.Local.Content)
}

// AreResubmitted reports whether each of nodes is in sync or resubmitted, and one is the latter.
func (t *Tracker) AreResubmitted(nodes []*tree.Node) bool {
	return slices.ContainsFunc(nodes, t.IsResubmitted) &&
		!slices.ContainsFunc(nodes, func(node *tree.Node) bool { return node.Local != node.Synced && !t.IsResubmitted(node) })
}

// IsHeld reports whether a commit of node would repeat a lost deletion, also by putting another file in its place.
func (t *Tracker) IsHeld(node *tree.Node) bool {
	change, _ := t.changes.FindRecord(node.ID)
	return change.IsHeld && node.Synced != nil && node.Remote != nil &&
		(node.Local == nil || !node.Local.HasSameData(node.Synced.Content) && !node.Local.HasSameData(node.Remote.Content))
}

// ReleaseHolds returns the nodes for which IsHeld was true, in ID order.
func (t *Tracker) ReleaseHolds() (held []*tree.Node) {
	for id, change := range t.changes.All() {
		if node := t.trees.FindByID(id); node != nil && t.IsHeld(node) {
			held = append(held, node)
			change.IsHeld = false
			t.changes.SetRecord(id, change)
		}
	}
	tree.SortNodes(held)
	return held
}

// KeepMark adds mark to the lost change of node, if it has one. Of several marks the newest stays, because the saves of the others precede it.
func (t *Tracker) KeepMark(node *tree.Node, mark Mark) {
	if change, isFound := t.changes.FindRecord(node.ID); isFound && mark.Revision > change.Mark.Revision {
		change.Mark = mark
		t.changes.SetRecord(node.ID, change)
	}
}

// RemoveMark reports whether the lost change of node had a mark.
func (t *Tracker) RemoveMark(node *tree.Node) bool {
	change, _ := t.changes.FindRecord(node.ID)
	if change.Mark.Revision == 0 {
		return false
	}
	change.Mark = Mark{}
	t.changes.SetRecord(node.ID, change)
	return true
}

// FindMark returns the mark that the next commit of one of nodes repeats, or the zero value.
func (t *Tracker) FindMark(nodes ...*tree.Node) Mark {
	for _, node := range nodes {
		if change, _ := t.changes.FindRecord(node.ID); change.Mark.Revision != 0 {
			return change.Mark
		}
	}
	return Mark{}
}

// FindSource returns LostChange.Source of node, or the zero value.
func (t *Tracker) FindSource(node *tree.Node) Source {
	change, _ := t.changes.FindRecord(node.ID)
	return change.Source
}

// TransferChange runs before target gets the local entry of source.
func (t *Tracker) TransferChange(source, target *tree.Node) {
	if change, isFound := t.changes.FindRecord(source.ID); isFound {
		targetChange, _ := t.changes.FindRecord(target.ID)
		change.IsHeld, change.Mark = targetChange.IsHeld, cmp.Or(change.Mark, targetChange.Mark)
		t.changes.SetRecord(target.ID, change)
		t.changes.SetRecord(source.ID, LostChange{IsDeletion: true})
	}
}

// FindCreatedNode returns the node whose lost creation the new remote entry repeats, or nil.
func (t *Tracker) FindCreatedNode(kind localfs.Kind, entry *tree.Entry) *tree.Node {
	node := t.trees.FindChild(tree.Local, entry.Location)
	if node == nil || node.Kind != kind || node.FileID != 0 || node.Synced != nil {
		return nil
	}
	if change, _ := t.changes.FindRecord(node.ID); !slices.Contains(change.Versions, GetVersion(entry.Content)) {
		return nil
	}
	return node
}

// AdvanceBase moves the base of node forward if another device has resubmitted all or part of its lost change.
// Later remote changes are then no longer concurrent with that part. It reports whether the base has changed.
func (t *Tracker) AdvanceBase(node *tree.Node) bool {
	change, isFound := t.changes.FindRecord(node.ID)
	if !isFound || node.Remote == nil {
		return false
	}
	if node.Local == nil {
		return change.IsDeletion && node.Synced != nil && t.advanceDeletedBase(node, change)
	}
	change = reopenRevert(node, change)
	version := GetVersion(node.Remote.Content)
	isRepeated := slices.Contains(change.Versions, version)
	if node.Synced == nil && !isRepeated {
		return false
	}
	base := *node.Local
	if node.Synced != nil {
		base = *node.Synced
	}
	if isRepeated && (node.Synced == nil || version != GetVersion(base.Content)) || node.Remote.Content == node.Local.Content {
		base.Content, change.Versions, change.IsHeld = node.Remote.Content, listVersionsAfter(change.Versions, version), false
		change.Revert = change.Revert.removeVersion(version)
		if version.DataPrefix != change.Acknowledged.DataPrefix && !node.Local.HasSameData(base.Content) {
			// A lost save that this device has not seen may have returned to version.
			change.Mark = Mark{FileID: node.FileID, Revision: node.Revision}
		}
	}
	if remote := node.Remote.Location; remote == node.Local.Location || base.Location != node.Local.Location && t.isAtFormerLocation(node) {
		base.Location = remote
	}
	return t.setBase(node, &base, change)
}

// advanceDeletedBase keeps a lost deletion pending while other devices resubmit the saves and moves that preceded it.
func (t *Tracker) advanceDeletedBase(node *tree.Node, change LostChange) bool {
	base, remote := *node.Synced, node.Remote
	if version := GetVersion(remote.Content); slices.Contains(change.Versions, version) {
		base.Content, change.Versions = remote.Content, listVersionsAfter(change.Versions, version)
		node.SetFlag(tree.RewrittenRemotely, false)
	}
	// A device that repeats the move of a database takes its deleted log along.
	isCompanion := !change.IsHeld && companions.GetPrimaryName(remote.Name) != remote.Name && companions.GetPrimaryName(base.Name) != base.Name
	if isCompanion || t.isAtFormerLocation(node) {
		base.Location = remote.Location
	}
	return t.setBase(node, &base, change)
}

// isAtFormerLocation reports whether the remote entry of node is where the former history had it on its way, or is in the middle of a swap.
func (t *Tracker) isAtFormerLocation(node *tree.Node) bool {
	return names.IsTemporaryName(node.Remote.Name) || t.hints.HasLeftLocation(node.FileID, node.Remote.Parent.FileID, node.Remote.Name)
}

func (t *Tracker) setBase(node *tree.Node, base *tree.Entry, change LostChange) (isChanged bool) {
	if node.Synced.Equal(base) {
		return false
	}
	t.changes.SetRecord(node.ID, change)
	t.trees.SetSynced(node, base)
	return true
}

// ApplyPurge makes the unedited local entry of each of fileIDs count as deleted on the server. Listings omit a purged file at every seq.
func (t *Tracker) ApplyPurge(fileIDs ...api.FileID) {
	fileIDs = slices.Sorted(slices.Values(fileIDs))
	for id, change := range t.changes.All() {
		_, isPurged := slices.BinarySearch(fileIDs, change.FileID)
		if node := t.trees.FindByID(id); isPurged && node != nil && node.Local != nil && node.Remote == nil && t.IsResubmitted(node) {
			change.IsPurged = true
			t.changes.SetRecord(id, change)
			t.trees.SetSynced(node, node.Local)
		}
	}
}

// IsPurged reports whether ApplyPurge has matched node, and neither side has changed it since.
func (t *Tracker) IsPurged(node *tree.Node) bool {
	change, _ := t.changes.FindRecord(node.ID)
	return change.IsPurged && node.Local != nil && node.Remote == nil && !node.Local.DiffersFrom(node.Synced)
}

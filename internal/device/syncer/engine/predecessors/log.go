// Package predecessors records the earlier versions of each file that an application here may still have in memory.
// It needs no events, and a record is durable before the disk changes.
package predecessors

import (
	"maps"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Config holds the dependencies of a Log.
type Config struct {
	Trees    *tree.Tree
	State    *statedb.State
	Database *statedb.Database
	// MovedVersions and HasFormerFile are those of engine.Config.
	MovedVersions MovedVersions
	HasFormerFile func(filePath string) bool
}

// Log records a version for the file, which an application may follow through a move, and
// for the path, to which others save. A save replaces both records by a handover.
type Log struct {
	Config
	symlinks tree.Set
}

// NewLog returns a Log that tracks no node yet.
func NewLog(config Config) *Log {
	return &Log{Config: config, symlinks: tree.Set{}}
}

// MigrateState runs at start-up. It gives predecessors to the files of a state of version 4 or lower.
func (l *Log) MigrateState() {
	if l.State.HasPredecessors {
		return
	}
	for node := range l.Trees.All() {
		if node.Kind == localfs.KindFile && node.Local != nil && node.Remote != nil {
			l.migrateFile(node)
		}
	}
	l.State.HasPredecessors = true
}

// migrateFile takes the hints of an older release: that the file had earlier versions, or that another one had its path. Version 1 has only the former.
func (l *Log) migrateFile(node *tree.Node) {
	hasEarlierVersion := l.Database.HasSupersededVersion(node.FileID)
	if hasEarlierVersion {
		l.RecordUnknownPast(node)
	}
	vacancy, wasOccupied := l.Database.FindVacancy(node.Remote.Parent.FileID, node.Remote.Name)
	mayHaveReplacedFile := wasOccupied && vacancy.FileID != node.FileID || node.Base.IsPinned() || l.State.PresenceTime == 0
	if mayHaveReplacedFile && !hasEarlierVersion && !node.HasFlag(tree.AuthoredHere) {
		l.RecordUnrelatedVersion(node)
	}
}

// listKeys returns the key of the local path of node, and then that of its file, where it has them.
func (l *Log) listKeys(node *tree.Node) (keys []statedb.PredecessorKey) {
	if node.IsInLocalTree() {
		keys = append(keys, statedb.NewPathKey(node.GetPath(tree.Local)))
	}
	if node.FileID != 0 {
		keys = append(keys, statedb.NewFileKey(node.FileID))
	}
	return keys
}

func (l *Log) addVersion(version statedb.Predecessor, keys ...statedb.PredecessorKey) {
	for _, key := range keys {
		record, _ := l.Database.FindPredecessors(key)
		if record.AddVersion(version) {
			l.Database.SetPredecessors(key, record)
		}
	}
}

// TrackNode records the synced version of a file that another device has replaced.
func (l *Log) TrackNode(node *tree.Node) {
	switch {
	case node.Kind == localfs.KindSymlink:
		l.symlinks.SetMembership(node, node.Local != nil)
		isRetargeted := node.Synced != nil && node.Remote != nil && node.Local == node.Synced && node.Remote.Target != node.Synced.Target && node.Revision > l.State.Cursor
		l.State.HasRetargetedSymlink = l.State.HasRetargetedSymlink || isRetargeted
	case node.Kind != localfs.KindFile || node.Synced == nil || node.Remote == nil || node.HasFlag(tree.AuthoredHere):
	case node.Synced.ID != node.Remote.ID && node.Synced.ID != readbase.UnknownContentID:
		l.addVersion(statedb.Predecessor{FileID: node.FileID, ContentID: node.Synced.ID}, l.listKeys(node)...)
	}
}

// RecordUnknownPast takes a file that has its remote content, although no record says that the engine put it there.
func (l *Log) RecordUnknownPast(node *tree.Node) {
	l.addVersion(statedb.Predecessor{FileID: node.FileID}, statedb.NewFileKey(node.FileID))
	l.BindPathVersions(node)
}

// RecordUnrelatedVersion makes the next save of node get a mark, unless it is an append.
func (l *Log) RecordUnrelatedVersion(node *tree.Node) {
	l.addVersion(statedb.Predecessor{}, statedb.NewFileKey(node.FileID))
}

// BindPathVersions runs when the files of the local subtree root have arrived at their paths.
// Each takes over the predecessors of its path, so that they apply to a save that is committed after a further move.
func (l *Log) BindPathVersions(root *tree.Node) {
	for _, node := range l.Trees.ListSubtree(tree.Local, root) {
		if node.Kind != localfs.KindFile || node.FileID == 0 {
			continue
		}
		byPath, _ := l.Database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local)))
		for _, version := range byPath.Versions {
			if (version.FileID != node.FileID || version.IsTakenHere) && (!version.IsTakenHere || !node.HasFlag(tree.AuthoredHere)) {
				l.addVersion(version, statedb.NewFileKey(node.FileID))
			}
		}
		if root := tree.FindPackage(tree.Local, node); root != nil {
			atRoot, _ := l.Database.FindPredecessors(statedb.NewPathKey(root.GetPath(tree.Local)))
			if slices.ContainsFunc(atRoot.Versions, func(version statedb.Predecessor) bool { return !version.IsPackage }) { // The document was a file.
				l.RecordUnrelatedVersion(node)
			}
		}
	}
}

// TrackChange precedes a change from the journal. This device's own changes are already in the synced tree.
func (l *Log) TrackChange(change api.Change) {
	node, destination := l.Trees.FindByFileID(change.FileID), tree.Location{Parent: l.Trees.FindByFileID(change.ParentID), Name: path.Base(change.Path)}
	isDeletion := change.Op == api.ChangeDelete || change.Op == api.ChangePurge
	isArrival := (change.Op == api.ChangeCreate || change.Op == api.ChangeMove) && (node == nil || node.Synced == nil || node.Synced.Location != destination)
	// The guard of a package moves it to a temporary name and back.
	if node != nil && node.ID != tree.RootID && node.Synced != nil && (isDeletion || isArrival && !names.IsTemporaryName(destination.Name)) {
		l.RecordDeparture(node)
	}
	if !isArrival || destination.Parent == nil || destination.Parent.Remote == nil || !l.isInLocalDocument(destination) {
		return
	}
	if counterpart := l.Trees.FindChild(tree.Local, destination); change.Kind == api.KindFile && counterpart == nil {
		l.addVersion(statedb.Predecessor{}, statedb.NewFileKey(change.FileID))
	} else if node != nil && node.Remote != nil {
		l.recordAddedMembers(node, counterpart)
	}
}

// isInLocalDocument reports whether the remote location belongs to a package or database that is on disk.
func (l *Log) isInLocalDocument(location tree.Location) bool {
	if root := tree.FindPackage(tree.Remote, location.Parent); root != nil {
		return root.Local != nil
	}
	primaryName := companions.GetPrimaryName(location.Name)
	isDocument := primaryName != location.Name || names.IsPackage(location.Name)
	return isDocument && l.Trees.FindChild(tree.Local, tree.Location{Parent: location.Parent, Name: primaryName}) != nil
}

// recordAddedMembers takes each file beneath the remote directory that its local counterpart, which may be nil, lacks.
func (l *Log) recordAddedMembers(directory, counterpart *tree.Node) {
	for _, child := range l.Trees.ListChildren(tree.Remote, directory) {
		var localChild *tree.Node
		if counterpart != nil {
			localChild = l.Trees.FindChild(tree.Local, tree.Location{Parent: counterpart, Name: child.Remote.Name})
		}
		if child.Kind == localfs.KindFile && localChild == nil {
			l.RecordUnrelatedVersion(child)
		}
		l.recordAddedMembers(child, localChild)
	}
}

// RecordDeparture runs before the local subtree root leaves its path, other than by a user's action here.
func (l *Log) RecordDeparture(root *tree.Node) {
	if !root.IsInLocalTree() {
		return
	}
	for _, node := range l.Trees.ListSubtree(tree.Local, root) {
		switch {
		case node.Kind == localfs.KindSymlink:
			l.State.HasRetargetedSymlink = true
		case node.IsDirectory() && names.IsPackage(node.Local.Name):
			l.addVersion(statedb.Predecessor{IsPackage: true}, statedb.NewPathKey(node.GetPath(tree.Local)))
		case node.Kind != localfs.KindFile || node.Synced != nil && node.Synced.ID == readbase.UnknownContentID:
		case node.Synced == nil:
			l.addVersion(statedb.Predecessor{}, statedb.NewPathKey(node.GetPath(tree.Local)))
		default:
			l.addVersion(statedb.Predecessor{FileID: node.FileID, ContentID: node.Synced.ID}, statedb.NewPathKey(node.GetPath(tree.Local)))
		}
	}
}

// RecordOmission runs before node leaves the local tree because the rules omit it. An application may keep its version until it returns.
func (l *Log) RecordOmission(node *tree.Node) {
	if node.Kind == localfs.KindFile && node.Synced != nil && node.Synced.ID != readbase.UnknownContentID {
		l.addVersion(statedb.Predecessor{FileID: node.FileID, ContentID: node.Synced.ID}, l.listKeys(node)...)
	}
}

// RecordOwnDeparture precedes the deletion or move of the subtree root, which may be the first step of a save.
func (l *Log) RecordOwnDeparture(root *tree.Node) {
	if root.Remote.Parent.Local != nil {
		l.RecordOwnDepartureFrom(root, root.Remote.GetPath(tree.Local))
	}
}

// recordDepartureInAncestors stores an empty record for each ancestor of formerPath. Path keys are hashes, so they allow no prefix query.
func (l *Log) recordDepartureInAncestors(formerPath string) {
	for ancestorPath := path.Dir(formerPath); ancestorPath != "." && !l.HasDepartureBeneath(ancestorPath); ancestorPath = path.Dir(ancestorPath) {
		l.Database.SetPredecessors(statedb.NewPathKey(ancestorPath+"/"), statedb.Predecessors{})
	}
}

// HasDepartureBeneath reports whether this device has taken another device's change from a path beneath directoryPath, at any time.
func (l *Log) HasDepartureBeneath(directoryPath string) bool {
	_, isFound := l.Database.FindPredecessors(statedb.NewPathKey(directoryPath + "/"))
	return isFound
}

// RecordOwnDepartureFrom is RecordOwnDeparture for a subtree that has left rootPath.
func (l *Log) RecordOwnDepartureFrom(root *tree.Node, rootPath string) {
	members := map[string]map[string]statedb.Revision{} // By the path of a package.
	for _, node := range l.Trees.ListSubtree(tree.Remote, root) {
		formerPath := path.Join(rootPath, tree.GetRelativePath(tree.Remote, root, node))
		if node.IsDirectory() && tree.FindPackage(tree.Remote, node) == node {
			members[formerPath] = map[string]statedb.Revision{}
		}
		if node.Kind != localfs.KindFile {
			continue
		}
		byFile, _ := l.FindFileRecord(node)
		byPath, _ := l.Database.FindPredecessors(statedb.NewPathKey(formerPath))
		byPath.Revision, byPath.Members = statedb.Revision{}, nil
		byPath.Handovers = statedb.Handovers{Current: l.findHandover(node.Remote.ID, statedb.NewPathKey(formerPath), statedb.NewFileKey(node.FileID))}
		byPath.IsOwnRevision = !l.HasPredecessor(node) && byPath.Handovers.Current != nil
		if byPath.IsOwnRevision {
			byPath.Revision = byFile.Revision
		} else if l.HasPredecessor(node) {
			byPath.Revision = byFile.Revision
			for _, version := range byFile.Versions {
				byPath.AddVersion(version)
			}
			if document := tree.FindPackage(tree.Remote, node); document != nil && isRemotelyBeneath(document, root) {
				members[path.Join(rootPath, tree.GetRelativePath(tree.Remote, root, document))][tree.GetRelativePath(tree.Remote, document, node)] = byFile.Revision
			}
		}
		if byPath.Revision.Seq != 0 || node.HasUnreadRevision() {
			l.recordDepartureInAncestors(formerPath)
		}
		byPath.AddVersion(statedb.Predecessor{FileID: node.FileID, ContentID: node.Remote.ID, IsTakenHere: true})
		l.Database.SetPredecessors(statedb.NewPathKey(formerPath), byPath)
	}
	for packagePath, revisions := range members {
		versions := []statedb.Predecessor{{IsPackage: true, IsTakenHere: true}}
		l.Database.SetPredecessors(statedb.NewPathKey(packagePath), statedb.Predecessors{Versions: versions, Members: revisions})
	}
}

func isRemotelyBeneath(node, ancestor *tree.Node) bool {
	for node != ancestor && node.ID != tree.RootID {
		node = node.Remote.Parent
	}
	return node == ancestor
}

// FindDroppedRevision takes an entry that is new at the path of a document that this device has deleted or moved, however long ago.
// It returns the first of that document's other devices' revisions for which node has no file to compare, or the zero value.
func (l *Log) FindDroppedRevision(node *tree.Node) statedb.Revision {
	record, _ := l.Database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local)))
	if node.Kind != localfs.KindFile && !record.IsOwnRevision && record.Revision.HistoryID == l.State.HistoryID {
		return record.Revision
	}
	for _, relativePath := range slices.Sorted(maps.Keys(record.Members)) {
		member := l.Trees.FindByPath(tree.Local, path.Join(node.GetPath(tree.Local), relativePath))
		if revision := record.Members[relativePath]; (member == nil || member.Kind != localfs.KindFile) && revision.HistoryID == l.State.HistoryID {
			return revision
		}
	}
	return statedb.Revision{}
}

// RecordSuccessor makes the deletion of the file fileID mark successor.
func (l *Log) RecordSuccessor(fileID api.FileID, successor *tree.Node) {
	if record, isFound := l.Database.FindPredecessors(statedb.NewFileKey(fileID)); isFound && record.SuccessorID != successor.ID {
		record.SuccessorID = successor.ID
		l.Database.SetPredecessors(statedb.NewFileKey(fileID), record)
	}
}

// FindDeletedVersion returns the file that another device has deleted from the path of the new file node, if node has its content, or 0.
func (l *Log) FindDeletedVersion(node *tree.Node) api.FileID {
	record, _ := l.Database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local)))
	for _, version := range record.Versions {
		if former := l.Trees.FindByFileID(version.FileID); version.ContentID == node.Local.ID && !version.IsTakenHere && (former == nil || former.Remote == nil) {
			return version.FileID
		}
	}
	return 0
}

// FindFileRecord returns the predecessors that follow the remote file node, with the revision that a save would replace.
func (l *Log) FindFileRecord(node *tree.Node) (record statedb.Predecessors, hasVersions bool) {
	record, _ = l.Database.FindPredecessors(statedb.NewFileKey(node.FileID))
	isKept := record.Revision.HistoryID == l.State.HistoryID && record.Revision.FileID == node.FileID && (node.HasFlag(tree.AuthoredHere) || record.Revision.ContentID == node.Remote.ID)
	if !isKept {
		record.Revision = statedb.Revision{HistoryID: l.State.HistoryID, FileID: node.FileID, Seq: node.Revision, ContentID: node.Remote.ID}
		record.AppendedID = block.Hash{}
	}
	return record, len(record.Versions) > 0 && record.OwnID != node.Remote.ID
}

// HasPredecessor reports whether the remote file node has a change that no save here is known to contain.
func (l *Log) HasPredecessor(node *tree.Node) bool {
	record, hasVersions := l.FindFileRecord(node)
	return node.Kind == localfs.KindFile && hasVersions &&
		slices.ContainsFunc(record.Versions, func(version statedb.Predecessor) bool { return version.ContentID != record.Revision.ContentID })
}

// DescribeDeparture returns the comparison for a successor of the file that this device has deleted or moved from formerPath, or nil.
func (l *Log) DescribeDeparture(formerPath string) *transfer.Classification {
	record, _ := l.Database.FindPredecessors(statedb.NewPathKey(formerPath))
	if record.Revision.Seq == 0 || record.Revision.HistoryID != l.State.HistoryID {
		return nil
	}
	classification := &transfer.Classification{Revision: record.Revision, Handover: record.Handovers.Current}
	addComparisons(classification, slices.DeleteFunc(record.Versions, func(version statedb.Predecessor) bool {
		return record.IsOwnRevision || version.IsTakenHere && version.FileID == record.Revision.FileID
	}))
	if !classification.HasComparison() {
		return nil
	}
	return classification
}

// DescribeSave returns the comparison for a save over the remote content of node. It may have no predecessors.
// The revision is stored, because an append or new attributes make node.Revision this device's own.
func (l *Log) DescribeSave(node *tree.Node) *transfer.Classification {
	record, _ := l.FindFileRecord(node)
	classification := &transfer.Classification{Revision: record.Revision, AcceptsAppend: !record.AppendedID.IsZero()}
	classification.Handover = l.findHandover(node.Remote.ID, l.listKeys(node)...)
	if record.OwnID == node.Remote.ID {
		return classification
	}
	byPath, _ := l.Database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local)))
	addComparisons(classification, slices.DeleteFunc(byPath.Versions, func(version statedb.Predecessor) bool {
		// The file was saved under another name, or a user here has put it in the place of that version.
		return node.HasFlag(tree.AuthoredHere) && (version.FileID == node.FileID || version.IsTakenHere)
	}))
	addComparisons(classification, record.Versions)
	if len(classification.Predecessors) == 0 && (!node.HasFlag(tree.AuthoredHere) && l.mayBeNewSymlinkTarget(node) || l.hasForeignPredecessor(node)) {
		record.Versions, classification.Predecessors = []statedb.Predecessor{{}}, []statedb.Predecessor{{}}
	}
	if len(classification.Predecessors) > 0 {
		l.Database.SetPredecessors(statedb.NewFileKey(node.FileID), record)
	}
	return classification
}

// addComparisons adds each of versions once, the newest first. Any of them may be in a buffer, and the last change alone may be one that both sides made.
func addComparisons(classification *transfer.Classification, versions []statedb.Predecessor) {
	for _, version := range slices.Backward(versions) {
		version = statedb.Predecessor{FileID: version.FileID, ContentID: version.ContentID}
		isEqual := func(other statedb.Predecessor) bool {
			return other == version || !other.ContentID.IsZero() && other.ContentID == version.ContentID
		}
		if version.ContentID != classification.Revision.ContentID && !slices.ContainsFunc(classification.Predecessors, isEqual) {
			classification.Predecessors = append(classification.Predecessors, version)
		}
	}
}

// mayBeNewSymlinkTarget reports whether a path through a symlink may have led to another file than node.
// Whatever the chain is, its last link names node or one of its ancestors.
func (l *Log) mayBeNewSymlinkTarget(node *tree.Node) bool {
	if !l.State.HasRetargetedSymlink {
		return false
	}
	isNamed := map[string]bool{".": true, "..": true}
	for ; node.ID != tree.RootID; node = node.Local.Parent {
		isNamed[api.FoldName(node.Local.Name)] = true
	}
	for link := range l.symlinks {
		if isNamed[api.FoldName(path.Base(link.Local.Target))] {
			return true
		}
	}
	return false
}

// GetSymlinks returns the local symlinks. The caller does not modify the set.
func (l *Log) GetSymlinks() tree.Set { return l.symlinks }

// RecordAppend keeps the predecessors of node beyond the commit of contentID, because a program can append without reading.
func (l *Log) RecordAppend(node *tree.Node, contentID block.Hash) {
	if record, isFound := l.Database.FindPredecessors(statedb.NewFileKey(node.FileID)); isFound {
		record.AppendedID = contentID
		l.Database.SetPredecessors(statedb.NewFileKey(node.FileID), record)
	}
}

// RecordKeptCopy takes a file whose remote content is this device's former conflict copy.
func (l *Log) RecordKeptCopy(node *tree.Node) {
	record, _ := l.Database.FindPredecessors(statedb.NewFileKey(node.FileID))
	record.OwnID = node.Remote.ID
	l.Database.SetPredecessors(statedb.NewFileKey(node.FileID), record)
}

// RecordSave runs when the put of saved is acknowledged, before it becomes the synced entry of node.
func (l *Log) RecordSave(node *tree.Node, saved *tree.Entry) {
	record, _ := l.Database.FindPredecessors(statedb.NewFileKey(node.FileID))
	if node.Synced != nil && node.Synced.HasSameData(saved.Content) || record.AppendedID == saved.ID {
		return
	}
	if node.IsInLocalTree() {
		if byPath, _ := l.Database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local))); byPath.Revision.ContentID == saved.ID {
			return // The revision has returned to its path.
		}
		if root := tree.FindPackage(tree.Local, node); root != nil {
			l.Database.DeletePredecessors(statedb.NewPathKey(root.GetPath(tree.Local)))
		}
	}
	handover := l.findHandover(saved.ID, l.listKeys(node)...)
	l.ForgetVersions(node)
	l.SetHandovers(node, statedb.Handovers{Current: handover})
}

// ForgetVersions drops the records of the file and the path of node.
func (l *Log) ForgetVersions(node *tree.Node) {
	for _, key := range l.listKeys(node) {
		l.Database.DeletePredecessors(key)
	}
}

// One save does not prove that every application here has loaded another device's revision. So that revision
// stays recorded as a statedb.Handover, for the file and for its path, while the saves here have a part of its change.

// findHandover returns the handover that applies once the file with keys has the content contentID, or nil. The last key has priority.
func (l *Log) findHandover(contentID block.Hash, keys ...statedb.PredecessorKey) *statedb.Handover {
	for _, key := range slices.Backward(keys) {
		if record, _ := l.Database.FindPredecessors(key); record.Handovers != (statedb.Handovers{}) {
			return record.Handovers.Select(contentID)
		}
	}
	return nil
}

// SetHandovers stores handovers for the file node and for its path.
func (l *Log) SetHandovers(node *tree.Node, handovers statedb.Handovers) {
	if handovers.Current == nil && handovers.Next == nil {
		handovers = statedb.Handovers{}
	}
	for _, key := range l.listKeys(node) {
		if record, _ := l.Database.FindPredecessors(key); record.Handovers != handovers {
			record.Handovers = handovers
			l.Database.SetPredecessors(key, record)
		}
	}
}

package engine

import (
	"maps"
	"path"
	"slices"
	"strings"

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

// predecessorLog knows the earlier versions of each file that an application here may still have in memory. It needs no events.
//
// A version is recorded when the remote tree changes, so it is durable before the disk changes. It is recorded for
// the file, which an application may follow through a move, and for the path, to which others save. A save replaces both records by a handover.
type predecessorLog struct {
	database *statedb.Database
	state    *statedb.State

	symlinks tree.Set
}

func newPredecessorLog(config Config, state *statedb.State) *predecessorLog {
	log := &predecessorLog{database: config.Database, state: state, symlinks: tree.Set{}}
	if !state.HasPredecessors {
		for node := range state.Trees.All() {
			if node.Kind == localfs.KindFile && node.Local != nil && node.Remote != nil {
				log.migrateFile(node)
			}
		}
		state.HasPredecessors = true
	}
	return log
}

// migrateFile takes the hints of an older release: that the file had earlier versions, or that another one had its path. Version 1 has only the former.
func (l *predecessorLog) migrateFile(node *tree.Node) {
	hasEarlierVersion := l.database.HasSupersededVersion(node.FileID)
	if hasEarlierVersion {
		l.recordUnknownPast(node)
	}
	vacancy, wasOccupied := l.database.FindVacancy(node.Remote.Parent.FileID, node.Remote.Name)
	mayHaveReplacedFile := wasOccupied && vacancy.FileID != node.FileID || node.Base.IsPinned() || l.state.PresenceTime == 0
	if mayHaveReplacedFile && !hasEarlierVersion && !node.HasFlag(tree.AuthoredHere) {
		l.recordUnrelatedVersion(node)
	}
}

// listKeys returns the key of the local path of node, and then that of its file, where it has them.
func (l *predecessorLog) listKeys(node *tree.Node) (keys []statedb.PredecessorKey) {
	if node.IsInLocalTree() {
		keys = append(keys, statedb.NewPathKey(node.GetPath(tree.Local)))
	}
	if node.FileID != 0 {
		keys = append(keys, statedb.NewFileKey(node.FileID))
	}
	return keys
}

func (l *predecessorLog) addVersion(version statedb.Predecessor, keys ...statedb.PredecessorKey) {
	for _, key := range keys {
		record, _ := l.database.FindPredecessors(key)
		if record.AddVersion(version) {
			l.database.SetPredecessors(key, record)
		}
	}
}

// trackNode records the synced version of a file that another device has replaced.
func (l *predecessorLog) trackNode(node *tree.Node) {
	switch {
	case node.Kind == localfs.KindSymlink:
		l.symlinks.SetMembership(node, node.Local != nil)
		isRetargeted := node.Synced != nil && node.Remote != nil && node.Local == node.Synced && node.Remote.Target != node.Synced.Target && node.Revision > l.state.Cursor
		l.state.HasRetargetedSymlink = l.state.HasRetargetedSymlink || isRetargeted
	case node.Kind != localfs.KindFile || node.Synced == nil || node.Remote == nil || node.HasFlag(tree.AuthoredHere):
	case node.Synced.ID != node.Remote.ID && node.Synced.ID != readbase.UnknownContentID:
		l.addVersion(statedb.Predecessor{FileID: node.FileID, ContentID: node.Synced.ID}, l.listKeys(node)...)
	}
}

// recordUnknownPast takes a file that has its remote content, although no record says that the engine put it there.
func (l *predecessorLog) recordUnknownPast(node *tree.Node) {
	l.addVersion(statedb.Predecessor{FileID: node.FileID}, statedb.NewFileKey(node.FileID))
	l.bindPathVersions(node)
}

// recordUnrelatedVersion makes the next save of node get a mark, unless it is an append.
func (l *predecessorLog) recordUnrelatedVersion(node *tree.Node) {
	l.addVersion(statedb.Predecessor{}, statedb.NewFileKey(node.FileID))
}

// bindPathVersions runs when the files of the local subtree root have arrived at their paths.
// Each takes over the predecessors of its path, so that they apply to a save that is committed after a further move.
func (l *predecessorLog) bindPathVersions(root *tree.Node) {
	for _, node := range l.state.Trees.ListSubtree(tree.Local, root) {
		if node.Kind != localfs.KindFile || node.FileID == 0 {
			continue
		}
		byPath, _ := l.database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local)))
		for _, version := range byPath.Versions {
			if (version.FileID != node.FileID || version.IsTakenHere) && (!version.IsTakenHere || !node.HasFlag(tree.AuthoredHere)) {
				l.addVersion(version, statedb.NewFileKey(node.FileID))
			}
		}
		if root := tree.FindPackage(tree.Local, node); root != nil {
			atRoot, _ := l.database.FindPredecessors(statedb.NewPathKey(root.GetPath(tree.Local)))
			if slices.ContainsFunc(atRoot.Versions, func(version statedb.Predecessor) bool { return !version.IsPackage }) { // The document was a file.
				l.recordUnrelatedVersion(node)
			}
		}
	}
}

// trackChange precedes a change from the journal. This device's own changes are already in the synced tree.
func (l *predecessorLog) trackChange(change api.Change) {
	trees := l.state.Trees
	node, destination := trees.FindByFileID(change.FileID), tree.Location{Parent: trees.FindByFileID(change.ParentID), Name: path.Base(change.Path)}
	isDeletion := change.Op == api.ChangeDelete || change.Op == api.ChangePurge
	isArrival := (change.Op == api.ChangeCreate || change.Op == api.ChangeMove) && (node == nil || node.Synced == nil || node.Synced.Location != destination)
	// The guard of a package moves it to a temporary name and back.
	if node != nil && node.ID != tree.RootID && node.Synced != nil && (isDeletion || isArrival && !names.IsTemporaryName(destination.Name)) {
		l.recordDeparture(node)
	}
	if !isArrival || destination.Parent == nil || destination.Parent.Remote == nil || !l.isInLocalDocument(destination) {
		return
	}
	if counterpart := trees.FindChild(tree.Local, destination); change.Kind == api.KindFile && counterpart == nil {
		l.addVersion(statedb.Predecessor{}, statedb.NewFileKey(change.FileID))
	} else if node != nil && node.Remote != nil {
		l.recordAddedMembers(node, counterpart)
	}
}

// isInLocalDocument reports whether the remote location belongs to a package or database that is on disk.
func (l *predecessorLog) isInLocalDocument(location tree.Location) bool {
	if root := tree.FindPackage(tree.Remote, location.Parent); root != nil {
		return root.Local != nil
	}
	primaryName := companions.GetPrimaryName(location.Name)
	isDocument := primaryName != location.Name || names.IsPackage(location.Name)
	return isDocument && l.state.Trees.FindChild(tree.Local, tree.Location{Parent: location.Parent, Name: primaryName}) != nil
}

// recordAddedMembers takes each file beneath the remote directory that its local counterpart, which may be nil, lacks.
func (l *predecessorLog) recordAddedMembers(directory, counterpart *tree.Node) {
	for _, child := range l.state.Trees.ListChildren(tree.Remote, directory) {
		var localChild *tree.Node
		if counterpart != nil {
			localChild = l.state.Trees.FindChild(tree.Local, tree.Location{Parent: counterpart, Name: child.Remote.Name})
		}
		if child.Kind == localfs.KindFile && localChild == nil {
			l.recordUnrelatedVersion(child)
		}
		l.recordAddedMembers(child, localChild)
	}
}

// recordDeparture runs before the local subtree root leaves its path, other than by a user's action here.
func (l *predecessorLog) recordDeparture(root *tree.Node) {
	if !root.IsInLocalTree() {
		return
	}
	for _, node := range l.state.Trees.ListSubtree(tree.Local, root) {
		switch {
		case node.Kind == localfs.KindSymlink:
			l.state.HasRetargetedSymlink = true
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

// recordOwnDeparture precedes the deletion or move of the subtree root, which may be the first step of a save.
func (l *predecessorLog) recordOwnDeparture(root *tree.Node) {
	if root.Remote.Parent.Local != nil {
		l.recordOwnDepartureFrom(root, root.Remote.GetPath(tree.Local))
	}
}

func (l *predecessorLog) recordOwnDepartureFrom(root *tree.Node, rootPath string) {
	members := map[string]map[string]statedb.Revision{} // By the path of a package.
	for _, node := range l.state.Trees.ListSubtree(tree.Remote, root) {
		formerPath := path.Join(rootPath, tree.GetRelativePath(tree.Remote, root, node))
		if node.IsDirectory() && tree.FindPackage(tree.Remote, node) == node {
			members[formerPath] = map[string]statedb.Revision{}
		}
		if node.Kind != localfs.KindFile {
			continue
		}
		byFile, _ := l.findFileRecord(node)
		byPath, _ := l.database.FindPredecessors(statedb.NewPathKey(formerPath))
		byPath.Revision, byPath.Members = statedb.Revision{}, nil
		byPath.Handovers = statedb.Handovers{Current: l.findHandover(node.Remote.ID, statedb.NewPathKey(formerPath), statedb.NewFileKey(node.FileID))}
		byPath.IsOwnRevision = !l.hasPredecessor(node) && byPath.Handovers.Current != nil
		if byPath.IsOwnRevision {
			byPath.Revision = byFile.Revision
		} else if l.hasPredecessor(node) {
			byPath.Revision = byFile.Revision
			for _, version := range byFile.Versions {
				byPath.AddVersion(version)
			}
			if document := tree.FindPackage(tree.Remote, node); document != nil && isRemotelyBeneath(document, root) {
				members[path.Join(rootPath, tree.GetRelativePath(tree.Remote, root, document))][tree.GetRelativePath(tree.Remote, document, node)] = byFile.Revision
			}
		}
		byPath.AddVersion(statedb.Predecessor{FileID: node.FileID, ContentID: node.Remote.ID, IsTakenHere: true})
		l.database.SetPredecessors(statedb.NewPathKey(formerPath), byPath)
	}
	for packagePath, revisions := range members {
		versions := []statedb.Predecessor{{IsPackage: true, IsTakenHere: true}}
		l.database.SetPredecessors(statedb.NewPathKey(packagePath), statedb.Predecessors{Versions: versions, Members: revisions})
	}
}

func isRemotelyBeneath(node, ancestor *tree.Node) bool {
	for node != ancestor && node.ID != tree.RootID {
		node = node.Remote.Parent
	}
	return node == ancestor
}

// findDroppedRevision takes an entry that is new at the path of a document that this device has deleted or moved, however long ago.
// It returns the first of that document's other devices' revisions for which node has no file to compare, or the zero value.
func (l *predecessorLog) findDroppedRevision(node *tree.Node) statedb.Revision {
	record, _ := l.database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local)))
	if node.Kind != localfs.KindFile && !record.IsOwnRevision && record.Revision.HistoryID == l.state.HistoryID {
		return record.Revision
	}
	for _, relativePath := range slices.Sorted(maps.Keys(record.Members)) {
		member := node
		for name := range strings.SplitSeq(relativePath, "/") {
			if member != nil {
				member = l.state.Trees.FindChild(tree.Local, tree.Location{Parent: member, Name: name})
			}
		}
		if revision := record.Members[relativePath]; (member == nil || member.Kind != localfs.KindFile) && revision.HistoryID == l.state.HistoryID {
			return revision
		}
	}
	return statedb.Revision{}
}

// recordSuccessor makes the deletion of the file fileID mark successor.
func (l *predecessorLog) recordSuccessor(fileID api.FileID, successor *tree.Node) {
	if record, isFound := l.database.FindPredecessors(statedb.NewFileKey(fileID)); isFound && record.SuccessorID != successor.ID {
		record.SuccessorID = successor.ID
		l.database.SetPredecessors(statedb.NewFileKey(fileID), record)
	}
}

// findDeletedVersion returns the file that another device has deleted from the path of the new file node, if node has its content, or 0.
func (l *predecessorLog) findDeletedVersion(node *tree.Node) api.FileID {
	record, _ := l.database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local)))
	for _, version := range record.Versions {
		if former := l.state.Trees.FindByFileID(version.FileID); version.ContentID == node.Local.ID && !version.IsTakenHere && (former == nil || former.Remote == nil) {
			return version.FileID
		}
	}
	return 0
}

// findFileRecord returns the predecessors that follow the remote file node, with the revision that a save would replace.
func (l *predecessorLog) findFileRecord(node *tree.Node) (record statedb.Predecessors, hasVersions bool) {
	record, _ = l.database.FindPredecessors(statedb.NewFileKey(node.FileID))
	isKept := record.Revision.HistoryID == l.state.HistoryID && record.Revision.FileID == node.FileID && (node.HasFlag(tree.AuthoredHere) || record.Revision.ContentID == node.Remote.ID)
	if !isKept {
		record.Revision = statedb.Revision{HistoryID: l.state.HistoryID, FileID: node.FileID, Seq: node.Revision, ContentID: node.Remote.ID}
		record.AppendedID = block.Hash{}
	}
	return record, len(record.Versions) > 0 && record.OwnID != node.Remote.ID
}

// hasPredecessor reports whether the remote file node has a change that no save here is known to contain.
func (l *predecessorLog) hasPredecessor(node *tree.Node) bool {
	record, hasVersions := l.findFileRecord(node)
	return node.Kind == localfs.KindFile && hasVersions &&
		slices.ContainsFunc(record.Versions, func(version statedb.Predecessor) bool { return version.ContentID != record.Revision.ContentID })
}

// describeDeparture returns the comparison for a successor of the file that this device has deleted or moved from formerPath, or nil.
func (l *predecessorLog) describeDeparture(formerPath string) *transfer.Classification {
	record, _ := l.database.FindPredecessors(statedb.NewPathKey(formerPath))
	if record.Revision.Seq == 0 || record.Revision.HistoryID != l.state.HistoryID {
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

// describeSave returns the comparison for a save over the remote content of node. It may have no predecessors.
// The revision is stored, because an append or new attributes make node.Revision this device's own.
func (l *predecessorLog) describeSave(node *tree.Node) *transfer.Classification {
	record, _ := l.findFileRecord(node)
	classification := &transfer.Classification{Revision: record.Revision, AcceptsAppend: !record.AppendedID.IsZero()}
	classification.Handover = l.findHandover(node.Remote.ID, l.listKeys(node)...)
	if record.OwnID == node.Remote.ID {
		return classification
	}
	byPath, _ := l.database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local)))
	addComparisons(classification, slices.DeleteFunc(byPath.Versions, func(version statedb.Predecessor) bool {
		// The file was saved under another name, or a user here has put it in the place of that version.
		return node.HasFlag(tree.AuthoredHere) && (version.FileID == node.FileID || version.IsTakenHere)
	}))
	addComparisons(classification, record.Versions)
	if len(classification.Predecessors) == 0 && !node.HasFlag(tree.AuthoredHere) && l.mayBeNewSymlinkTarget(node) {
		record.Versions, classification.Predecessors = []statedb.Predecessor{{}}, []statedb.Predecessor{{}}
	}
	if len(classification.Predecessors) > 0 {
		l.database.SetPredecessors(statedb.NewFileKey(node.FileID), record)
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
func (l *predecessorLog) mayBeNewSymlinkTarget(node *tree.Node) bool {
	if !l.state.HasRetargetedSymlink {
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

// recordAppend keeps the predecessors of node beyond the commit of contentID, because a program can append without reading.
func (l *predecessorLog) recordAppend(node *tree.Node, contentID block.Hash) {
	if record, isFound := l.database.FindPredecessors(statedb.NewFileKey(node.FileID)); isFound {
		record.AppendedID = contentID
		l.database.SetPredecessors(statedb.NewFileKey(node.FileID), record)
	}
}

// recordKeptCopy takes a file whose remote content is this device's former conflict copy.
func (l *predecessorLog) recordKeptCopy(node *tree.Node) {
	record, _ := l.database.FindPredecessors(statedb.NewFileKey(node.FileID))
	record.OwnID = node.Remote.ID
	l.database.SetPredecessors(statedb.NewFileKey(node.FileID), record)
}

// recordSave runs when the put of saved is acknowledged, before it becomes the synced entry of node.
func (l *predecessorLog) recordSave(node *tree.Node, saved *tree.Entry) {
	record, _ := l.database.FindPredecessors(statedb.NewFileKey(node.FileID))
	if node.Synced != nil && node.Synced.HasSameData(saved.Content) || record.AppendedID == saved.ID {
		return
	}
	if node.IsInLocalTree() {
		if byPath, _ := l.database.FindPredecessors(statedb.NewPathKey(node.GetPath(tree.Local))); byPath.Revision.ContentID == saved.ID {
			return // The revision has returned to its path.
		}
		if root := tree.FindPackage(tree.Local, node); root != nil {
			l.database.DeletePredecessors(statedb.NewPathKey(root.GetPath(tree.Local)))
		}
	}
	handover := l.findHandover(saved.ID, l.listKeys(node)...)
	l.forgetVersions(node)
	l.setHandovers(node, statedb.Handovers{Current: handover})
}

func (l *predecessorLog) forgetVersions(node *tree.Node) {
	for _, key := range l.listKeys(node) {
		l.database.DeletePredecessors(key)
	}
}

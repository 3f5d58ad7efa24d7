package engine

import (
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// accessLog keeps tree.Node.Base of each document in step with what applications read and write.
// A document is a package, or a file outside any package.
type accessLog struct {
	source     readbase.Source // Nil if accesses cannot be observed.
	trees      *tree.Tree
	filesystem localfs.Filesystem
	isWatched  func() bool // Config.IsWatched.
	// onUnpin is called when the revision on disk becomes the base of a document.
	onUnpin func(document *tree.Node)
	// onDescriptorEvent is called for readbase.Opened and readbase.Released.
	onDescriptorEvent func(node *tree.Node, kind readbase.EventKind)

	directories map[uint64]*tree.Node // By watch key.
	// overwritten holds the files of each pinned document that were written here. Reading one of them says nothing about the base,
	// unless its hash shows that it still has the revision. The value is true after such a read.
	overwritten map[*tree.Node]map[*tree.Node]bool
	// changes holds the files that were written or got new attributes, until they are hashed.
	changes map[*tree.Node]explainedChange
	// modified holds the files that a scan found changed, until the events that preceded the scan are applied.
	modified map[*tree.Node]struct{}
	// unresolved events name files that the next scan may find.
	unresolved []readbase.Event
	// deferred events were taken from source and are not yet applied.
	deferred []readbase.Event
	// database holds the bases of documents that remote changes moved or deleted, because applications save by path.
	database *statedb.Database
	// partialSaves has the stored form of createdMembers.
	partialSaves *statedb.PartialSaves
	// writesBeforeRead has each pinned package that was read while it had uncommitted writes, with their files. Only those can be stale.
	writesBeforeRead map[*tree.Node]map[*tree.Node]bool
	// removalsAfterRead has the files that left each of those packages after a read of one of its revisedMembers.
	removalsAfterRead map[*tree.Node]map[*tree.Node]bool
	// revisedMembers has the files that the unread revisions of each pinned package have changed.
	revisedMembers map[*tree.Node]map[*tree.Node]bool
	// createdMembers has the files that were created here in each package since it was pinned. The value is true after a read of the file.
	createdMembers map[*tree.Node]map[*tree.Node]bool
	// movedDocuments indexes the documents by tree.Node.ReadPath.
	movedDocuments map[string]*tree.Node
	// successors have inherited a base since the last unpinEqualPackages.
	successors []*tree.Node
	// storedPins are examined after the first scan, which finds those that have moved.
	storedPins []pinnedMember
	// mayHaveCrashed means that the previous run may have ended without recording a stale save.
	mayHaveCrashed bool
	// isApplyingOwnEntry is set while a journal entry of this user, from any device, is applied.
	isApplyingOwnEntry bool
}

func newAccessLog(config Config, trees *tree.Tree) *accessLog {
	return &accessLog{
		source: config.Accesses, trees: trees, filesystem: config.Filesystem, isWatched: config.IsWatched, changes: map[*tree.Node]explainedChange{},
		directories: map[uint64]*tree.Node{}, overwritten: map[*tree.Node]map[*tree.Node]bool{},
		modified: map[*tree.Node]struct{}{}, database: config.Database, movedDocuments: map[string]*tree.Node{},
		writesBeforeRead: map[*tree.Node]map[*tree.Node]bool{}, removalsAfterRead: map[*tree.Node]map[*tree.Node]bool{},
		createdMembers: map[*tree.Node]map[*tree.Node]bool{}, revisedMembers: map[*tree.Node]map[*tree.Node]bool{},
	}
}

func findDocument(node *tree.Node) *tree.Node {
	for _, side := range [...]tree.Side{tree.Local, tree.Remote} {
		if root := planner.FindPackage(side, node); root != nil {
			return root
		}
	}
	return node
}

func hasSyncedMetadata(node *tree.Node, size, modifiedTime int64) bool {
	return node.Synced != nil && size == node.Synced.Size && (modifiedTime == node.Synced.ModifiedTime || isRoundedTime(modifiedTime, node.Synced.ModifiedTime))
}

func (l *accessLog) isObserving() bool { return l.source != nil && l.source.IsComplete() }

func (l *accessLog) watchDirectory(path string, identity uint64) {
	if l.source != nil {
		l.source.WatchDirectory(path, identity)
	}
}

func (l *accessLog) trackNode(node *tree.Node) {
	switch identity := node.GetWatchKey(); {
	case l.source == nil:
	case node.IsDirectory() && node.Local != nil:
		l.directories[identity] = node
	case node.IsDirectory() && l.directories[identity] == node:
		delete(l.directories, identity)
	case node.Kind == localfs.KindFile:
		hasNewMetadata := node.Local != nil && node.Synced != nil && !hasSyncedMetadata(node, node.Local.Size, node.Local.ModifiedTime)
		setMembership(l.modified, node, hasNewMetadata && !hasSyncedData(node) && l.getChangeCause(node) == possibleWrite)
	}
	if node.Local == nil {
		delete(l.changes, node)
	}
	if node.Local == node.Synced {
		l.forgetSyncedWrite(node)
	}
	isGone := node.Local == nil && node.IsInSync()
	if isGone {
		delete(l.overwritten, node)
		delete(l.writesBeforeRead, node)
		delete(l.removalsAfterRead, node)
		l.forgetCreatedMembers(node)
		l.partialSaves.CreatedMembers.DeleteRecord(node.ID)
		delete(l.revisedMembers, node)
	}
	if node.ReadPath != nil && !isGone {
		l.movedDocuments[*node.ReadPath] = node
	} else if node.ReadPath != nil && l.movedDocuments[*node.ReadPath] == node {
		delete(l.movedDocuments, *node.ReadPath)
		l.database.RecordVacatedBase(*node.ReadPath, readbase.Pin(block.Hash{}))
	}
}

// applyEventsBeforeScan and applyEventsAfterScan surround each scan.
func (l *accessLog) applyEventsBeforeScan() {
	if len(l.storedPins) > 0 {
		return // Only the first scan shows whether a read concerns the revision or a later save.
	}
	l.unpinEqualPackages()
	l.flushModified()
	l.unresolved = l.applyEvents(append(l.unresolved, l.takeEvents()...))
}

func (l *accessLog) applyEventsAfterScan() {
	l.applyEvents(l.unresolved)
	events := l.takeEvents()
	l.flushUnreportedWrites(events)
	l.unresolved = l.applyEvents(events)
	l.flushModified()
}

func (l *accessLog) takeEvents() []readbase.Event {
	if l.source == nil {
		return nil
	}
	events := append(l.deferred, l.source.TakeEvents()...)
	l.deferred = nil
	return events
}

func (l *accessLog) flushModified() {
	for node := range l.modified {
		l.setOverwritten(node, true)
	}
	clear(l.modified)
}

func (l *accessLog) setOverwritten(node *tree.Node, isOverwritten bool) {
	if document := findDocument(node); document.Base.IsPinned() {
		if l.overwritten[document] == nil {
			l.overwritten[document] = map[*tree.Node]bool{}
		}
		if _, isKnown := l.overwritten[document][node]; !isOverwritten {
			delete(l.overwritten[document], node)
		} else if !isKnown {
			l.overwritten[document][node] = false
		}
	}
}

// forgetSyncedWrite keeps node overwritten if it has a further write that no scan has found.
func (l *accessLog) forgetSyncedWrite(node *tree.Node) {
	if len(l.overwritten) == 0 || !l.isOverwritten(node) || !isBeneath(node, l.trees.Root()) {
		return
	}
	if _, err := localfs.StatExpected(l.filesystem, node.GetPath(tree.Local), node.Fingerprint); err == nil {
		delete(l.overwritten[findDocument(node)], node)
	}
}

func (l *accessLog) isOverwritten(node *tree.Node) bool {
	_, isOverwritten := l.overwritten[findDocument(node)][node]
	return isOverwritten
}

// findFile falls back to the remote tree for a file that is absent between the steps of a save.
func (l *accessLog) findFile(event readbase.Event) *tree.Node {
	location := tree.Location{Parent: l.directories[event.DirectoryIdentity], Name: event.Name}
	if event.DirectoryIdentity == l.trees.Root().GetWatchKey() {
		location.Parent = l.trees.Root()
	}
	if location.Parent == nil {
		return nil
	}
	node := l.trees.FindChild(tree.Local, location)
	if node == nil {
		if node = l.trees.FindChild(tree.Remote, location); node != nil && !node.IsDeletedLocally() {
			return nil
		}
	}
	return node
}

// applyEvents returns the events of unknown files.
func (l *accessLog) applyEvents(events []readbase.Event) (unresolved []readbase.Event) {
	hasLostEvents := false
	for _, event := range events {
		node := l.findFile(event)
		if node != nil && node.Kind == localfs.KindFile {
			l.recordChangeCause(node, event.Kind)
		}
		switch {
		case event.Kind == readbase.Lost:
			hasLostEvents = true
			l.unpinBases(l.listPinnedMembers())
		case event.Kind == readbase.Removed:
			l.recordRemoval(node)
		case node == nil:
			unresolved = append(unresolved, event)
		case node.Kind != localfs.KindFile, event.Kind == readbase.AttributesChanged:
		case event.Kind == readbase.Read && event.UnreadIdentity != 0 && event.UnreadIdentity == node.Fingerprint.Identity && l.hasInstalledInode(node):
		case event.Kind == readbase.Read:
			l.recordRead(node)
		case event.Kind != readbase.Written:
			l.onDescriptorEvent(node, event.Kind)
		case findDocument(node).Base.IsPinned():
			l.recordCreatedMember(node)
			l.setOverwritten(node, event.IsInPlace || !l.isSyncedOnDisk(node)) // A rename causes this event too.
		}
	}
	if hasLostEvents {
		clear(l.changes)
	}
	return unresolved
}

// recordRead makes the revision on disk the base of later writes.
func (l *accessLog) recordRead(node *tree.Node) {
	document := findDocument(node)
	l.clearReadPath(document)
	if l.recordCreatedMemberRead(document, node) {
		return
	}
	switch _, isOverwritten := l.overwritten[document][node]; {
	case isOverwritten:
		l.overwritten[document][node] = true
	case len(l.overwritten[document]) == 0:
		l.setBase(document, readbase.Current)
	case l.writesBeforeRead[document] == nil:
		l.writesBeforeRead[document] = maps.Clone(l.overwritten[document])
	}
	if l.revisedMembers[document][node] && !l.isOverwritten(node) && l.removalsAfterRead[document] == nil {
		l.removalsAfterRead[document] = map[*tree.Node]bool{}
	}
}

// recordRemoval takes nil for an unknown file.
func (l *accessLog) recordRemoval(node *tree.Node) {
	if node == nil {
		return
	}
	if removals := l.removalsAfterRead[findDocument(node)]; removals != nil {
		removals[node] = true
	}
}

// isWrittenUnread reports whether the pending write of member precedes any read of the revision of document.
func (l *accessLog) isWrittenUnread(document, member *tree.Node) bool {
	earlierWrites, wasRead := l.writesBeforeRead[document]
	_, isEarlier := earlierWrites[member]
	return hasUnreadRevision(document) && (!wasRead || isEarlier)
}

// hasInstalledInode is false if a scan has found a save of node, which may be newer than the events that are being applied.
func (l *accessLog) hasInstalledInode(node *tree.Node) bool {
	_, isModified := l.modified[node]
	return !isModified
}

func (l *accessLog) isSyncedOnDisk(node *tree.Node) bool {
	if node.Local == nil {
		return false
	}
	info, err := l.filesystem.Stat(node.GetPath(tree.Local))
	return err == nil && hasSyncedMetadata(node, info.Size, info.ModifiedTime)
}

func (l *accessLog) setBase(document *tree.Node, base readbase.Base) {
	if base.IsPinned() && !l.isObserving() {
		base = readbase.Current
	} else if document.Base.IsPinned() && !base.IsPinned() {
		l.onUnpin(document)
		delete(l.revisedMembers, document)
	}
	if !base.IsPinned() {
		l.forgetCreatedMembers(document)
	}
	delete(l.writesBeforeRead, document)
	delete(l.removalsAfterRead, document)
	if delete(l.overwritten, document); document.Base != base {
		document.Base = base
		l.trees.MarkChanged(document)
	}
}

// pinnedMember is an entry of a pinned document, as it was before a period without events.
type pinnedMember struct {
	document, node *tree.Node
	fingerprint    localfs.Fingerprint
}

// listPinnedMembers omits the documents that were already saved. They keep their base.
func (l *accessLog) listPinnedMembers() (members []pinnedMember) {
	l.flushModified()
	for document := range l.trees.All() {
		if !document.Base.IsPinned() || len(l.overwritten[document]) > 0 || document.Synced == nil {
			continue
		}
		for _, node := range l.trees.ListSubtree(tree.Local, document) {
			members = append(members, pinnedMember{document, node, node.Fingerprint})
		}
	}
	return members
}

// unpinBases follows a period without events. A document keeps its base only if all its members are unread.
func (l *accessLog) unpinBases(members []pinnedMember) {
	for _, member := range members {
		if member.document.Base.IsPinned() && !l.isStillUnread(member.node, member.fingerprint) && !l.recordCreatedMemberRead(member.document, member.node) {
			l.setBase(member.document, readbase.Current)
		}
	}
}

func (l *accessLog) isStillUnread(node *tree.Node, earlier localfs.Fingerprint) bool {
	switch {
	case node.Local == nil || node.Kind != localfs.KindFile:
		return node.Local != nil
	case node.Fingerprint == earlier:
		return l.isUnread(node)
	}
	return node.Fingerprint.Identity == earlier.Identity && l.isObserving() && l.source.WasNeverRead(node.GetPath(tree.Local))
}

// restoreBases runs at start-up, before the first scan.
func (l *accessLog) restoreBases() {
	for node := range l.trees.All() {
		node.SetFlag(tree.OwnConflictCopy, false) // A save may have begun from another version meanwhile.
		if l.isObserving() && node.Kind == localfs.KindFile && node.Local != nil && node.Base == readbase.Unused && l.source.WasRead(node.GetPath(tree.Local)) {
			l.recordUse(node)
		}
	}
	l.restoreCreatedMembers()
	l.storedPins = l.listPinnedMembers()
}

func (l *accessLog) isUnread(file *tree.Node) bool {
	path := file.GetPath(tree.Local)
	_, err := localfs.StatExpected(l.filesystem, path, file.Fingerprint)
	return err == nil && l.isObserving() && l.source.IsUnread(path)
}

func (l *accessLog) wasReadWithoutEvent(node *tree.Node) bool {
	return node.Kind == localfs.KindFile && (!l.isObserving() || l.source.WasRead(node.GetPath(tree.Local)))
}

// recordUse notes that an application has node open, which it may have read before the client started.
func (l *accessLog) recordUse(node *tree.Node) {
	if document := findDocument(node); document.Base == readbase.Unused {
		l.setBase(document, readbase.Current)
	}
}

// recordLocalMove gives a base to a package that has received used files, as by the rename of a temporary directory.
func (l *accessLog) recordLocalMove(node *tree.Node) {
	isUsed := func(member *tree.Node) bool { return member.Base != readbase.Unused }
	if root := planner.FindPackage(tree.Local, node); root != nil && root.Base == readbase.Unused && slices.ContainsFunc(l.trees.ListSubtree(tree.Local, node), isUsed) {
		l.recordUse(root)
	}
}

// finishRestoringBases follows the first scan, which finds the new and moved files.
func (l *accessLog) finishRestoringBases() {
	l.unpinBases(l.omitUnreadBackups(slices.DeleteFunc(l.storedPins, l.mayBeUnrecordedSave)))
	l.storedPins = nil
	l.flushModified()
	for node := range l.trees.All() {
		if node.Kind != localfs.KindFile || node.Local == nil || node.Synced != nil || !l.isObserving() {
			continue
		}
		if findDocument(node).Base.IsPinned() {
			l.recordCreatedMember(node)
		} else if l.wasReadWithoutEvent(node) {
			l.recordUse(node)
		}
	}
}

// recordReplacement runs when a remote revision of node has just been put on disk, before the local tree shows it.
// The events of the previous revision must have been applied, and none of the new one.
func (l *accessLog) recordReplacement(node *tree.Node) {
	delete(l.changes, node)
	if document := findDocument(node); document != node {
		l.setBase(document, document.Base.ApplyReplacement(block.Hash{}))
		if !node.HasFlag(tree.AuthoredHere) {
			l.forgetCreatedMember(document, node)
		}
		if node.Local != nil { // The package is updated file by file.
			l.recordRevisedMember(node)
		}
	} else if node.Local != nil {
		l.setBase(node, node.Base.ApplyReplacement(node.Local.ID))
	} else {
		l.inheritBase(node, node.Remote.GetPath(tree.Local))
	}
}

// recordRevisedMember runs before the local tree shows the installed version of member, which may equal the previous one.
func (l *accessLog) recordRevisedMember(member *tree.Node) {
	document := findDocument(member)
	if !l.isObserving() || document == member || document.Base == readbase.Unused || member.Remote == nil || member.Local != nil && member.Local.HasSameData(member.Remote.Content) {
		return
	}
	if l.revisedMembers[document] == nil {
		l.revisedMembers[document] = map[*tree.Node]bool{}
	}
	l.revisedMembers[document][member] = true
}

// recordUnreadDownload is recordReplacement for an installation that a crash left unrecorded, before
// it becomes the synced entry. It does nothing, and returns false, if the file may have been read since.
func (l *accessLog) recordUnreadDownload(node *tree.Node) bool {
	if node.Kind != localfs.KindFile || !l.isUnread(node) {
		return false
	}
	if document := findDocument(node); document.Synced != nil {
		l.setBase(document, document.Base.ApplyReplacement(document.Synced.ID))
	}
	return true
}

// applyEventsUntilRename applies the events that precede the engine's rename to location. They concern the previous entry.
func (l *accessLog) applyEventsUntilRename(location tree.Location) {
	rename := readbase.Event{Kind: readbase.Written, DirectoryIdentity: location.Parent.GetWatchKey(), Name: location.Name}
	l.unresolved = l.applyEvents(l.unresolved) // They are earlier, and may name a package that was just installed.
	events := l.takeEvents()
	isWrite := func(event readbase.Event) bool { event.IsInPlace = false; return event == rename }
	splitIndex := slices.IndexFunc(events, isWrite) + 1 // After an earlier write, the rename would have been undone.
	for _, event := range l.applyEvents(events[:splitIndex]) {
		if event.DirectoryIdentity != rename.DirectoryIdentity || event.Name != rename.Name {
			l.unresolved = append(l.unresolved, event)
		}
	}
	l.deferred = events[splitIndex:]
}

// recordDeparture runs before a remote change moves or deletes the local entry of node.
func (l *accessLog) recordDeparture(node *tree.Node) {
	if node.Base != readbase.Unused {
		l.database.RecordVacatedBase(node.GetPath(tree.Local), node.Base.ApplyReplacement(node.Local.ID))
	}
}

// recordMove runs when a remote change has moved node to location on disk, before the local tree shows it.
func (l *accessLog) recordMove(node *tree.Node, location tree.Location) {
	l.applyEventsUntilRename(location)
	l.recordDeparture(node)
	l.recordReadPaths(node, node.GetPath(tree.Local))
	for _, directory := range [...]*tree.Node{node.Local.Parent, location.Parent} {
		if root := planner.FindPackage(tree.Local, directory); root != nil {
			l.setBase(root, root.Base.ApplyReplacement(block.Hash{}))
		}
	}
	oldPath, newPath := node.GetPath(tree.Local), location.GetPath(tree.Local)
	for _, moved := range l.trees.ListSubtree(tree.Local, node) {
		if moved == node || findDocument(moved) == moved {
			l.inheritBase(moved, newPath+moved.GetPath(tree.Local)[len(oldPath):])
		}
	}
}

// inheritBase gives node the base of the document that was last used at path, if there was one.
func (l *accessLog) inheritBase(node *tree.Node, path string) {
	base := node.Base
	if vacated := l.database.TakeVacatedBase(path); vacated != readbase.Unused {
		base, l.successors = vacated, append(l.successors, node)
	} else if moved := l.movedDocuments[path]; moved != nil && moved != node && moved.Kind == node.Kind {
		base = readbase.Pin(block.Hash{})
	}
	l.setBase(node, base)
}

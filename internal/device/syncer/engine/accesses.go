package engine

import (
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// accessLog keeps tree.Node.Base of each document, which is a package or a file outside any package. A pinned base means that an
// earlier version was used here, and that the one on disk was certainly never opened. Any doubt unpins it; see saveClassifier.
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
	// overwritten holds the pinned files that have an uncommitted write.
	overwritten tree.Set
	// isRead has the files that another device's revision has replaced. The value is true once that was opened.
	isRead map[*tree.Node]bool
	// changes holds the files that were written or got new attributes, until they are hashed.
	changes map[*tree.Node]explainedChange
	// unresolved events name files that the next scan may find.
	unresolved []readbase.Event
	// deferred events were taken from source and are not yet applied.
	deferred []readbase.Event
	// database holds the bases of documents that remote changes moved or deleted, because applications save by path.
	database *statedb.Database
	// movedDocuments indexes the documents by tree.Node.ReadPath.
	movedDocuments map[string]*tree.Node
	// isApplyingOwnEntry is set while a journal entry of this user, from any device, is applied.
	isApplyingOwnEntry bool
}

func newAccessLog(config Config, trees *tree.Tree) *accessLog {
	return &accessLog{
		source: config.Accesses, trees: trees, filesystem: config.Filesystem, isWatched: config.IsWatched, database: config.Database,
		isRead: map[*tree.Node]bool{}, directories: map[uint64]*tree.Node{}, overwritten: tree.Set{}, changes: map[*tree.Node]explainedChange{}, movedDocuments: map[string]*tree.Node{},
	}
}

func (l *accessLog) isObserving() bool { return l.source != nil && l.source.IsComplete() }

// hasUncommittedWrite reports whether the file node was written while its base was pinned.
func (l *accessLog) hasUncommittedWrite(node *tree.Node) bool { return l.overwritten.Contains(node) }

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
	}
	if node.Local == nil {
		delete(l.changes, node)
	}
	if node.Local == node.Synced {
		delete(l.overwritten, node)
	}
	isGone := node.Local == nil && node.IsInSync()
	if isGone || node.HasFlag(tree.AuthoredHere) {
		delete(l.isRead, node)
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
	l.unresolved = l.applyEvents(append(l.unresolved, l.takeEvents()...))
}

func (l *accessLog) applyEventsAfterScan() {
	l.applyEvents(l.unresolved)
	l.unresolved = l.applyEvents(l.takeEvents())
}

func (l *accessLog) takeEvents() []readbase.Event {
	if l.source == nil {
		return nil
	}
	events := append(l.deferred, l.source.TakeEvents()...)
	l.deferred = nil
	return events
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
			l.unpinBases()
		case node == nil:
			unresolved = append(unresolved, event)
		case node.Kind != localfs.KindFile, event.Kind == readbase.AttributesChanged:
		case event.Kind == readbase.Read:
			l.recordRead(node)
		case event.Kind != readbase.Written:
			l.onDescriptorEvent(node, event.Kind)
		case node.Base.IsPinned():
			l.overwritten.SetMembership(node, event.IsInPlace || !l.isSyncedOnDisk(node)) // A rename causes this event too.
		}
	}
	if hasLostEvents {
		clear(l.changes)
	}
	return unresolved
}

// recordRead makes the revision on disk the base of later writes.
func (l *accessLog) recordRead(node *tree.Node) {
	document := node.FindDocument()
	if _, isReplaced := l.isRead[node]; isReplaced {
		l.isRead[node] = true
	}
	l.clearReadPath(document)
	l.setBase(document, readbase.Current)
}

func (l *accessLog) isSyncedOnDisk(node *tree.Node) bool {
	if node.Local == nil {
		return false
	}
	info, err := l.filesystem.Stat(node.GetPath(tree.Local))
	return err == nil && node.HasSyncedMetadata(info.Size, info.ModifiedTime)
}

func (l *accessLog) setBase(document *tree.Node, base readbase.Base) {
	if base.IsPinned() && !l.isObserving() {
		base = readbase.Current
	} else if document.Base.IsPinned() && !base.IsPinned() {
		l.onUnpin(document)
	}
	if delete(l.overwritten, document); document.Base != base {
		document.Base = base
		l.trees.MarkChanged(document)
	}
}

// unpinBases follows a period without events, in which any file may have been read.
func (l *accessLog) unpinBases() {
	for node := range l.trees.All() {
		if node.Base.IsPinned() {
			l.setBase(node, readbase.Current)
		}
	}
}

// restoreBases runs at start-up, before the first scan.
func (l *accessLog) restoreBases() {
	for node := range l.trees.All() {
		node.SetFlag(tree.OwnConflictCopy, false) // A save may have begun from another version meanwhile.
	}
	l.unpinBases()
}

// recordUse notes that an application has node open, which it may have read before the client started.
func (l *accessLog) recordUse(node *tree.Node) {
	if document := node.FindDocument(); document.Base == readbase.Unused {
		l.setBase(document, readbase.Current)
	}
}

// recordLocalMove gives a base to a package that has received used files, as by the rename of a temporary directory.
func (l *accessLog) recordLocalMove(node *tree.Node) {
	isUsed := func(member *tree.Node) bool { return member.Base != readbase.Unused }
	if root := tree.FindPackage(tree.Local, node); root != nil && root.Base == readbase.Unused && slices.ContainsFunc(l.trees.ListSubtree(tree.Local, node), isUsed) {
		l.recordUse(root)
	}
}

// recordReplacement runs when a remote revision of node has just been put on disk, before the local tree shows it.
// The events of the previous revision must have been applied, and none of the new one.
func (l *accessLog) recordReplacement(node *tree.Node) {
	delete(l.changes, node)
	if l.isObserving() && node.Kind == localfs.KindFile && (node.Local != nil || node.FindDocument() != node) {
		l.isRead[node] = false
	}
	if document := node.FindDocument(); document != node {
		l.setBase(document, document.Base.ApplyReplacement(block.Hash{}))
	} else if node.Local != nil {
		l.setBase(node, node.Base.ApplyReplacement(node.Local.ID))
	} else {
		l.inheritBase(node, node.Remote.GetPath(tree.Local))
	}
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
		if root := tree.FindPackage(tree.Local, directory); root != nil {
			l.setBase(root, root.Base.ApplyReplacement(block.Hash{}))
		}
	}
	oldPath, newPath := node.GetPath(tree.Local), location.GetPath(tree.Local)
	for _, moved := range l.trees.ListSubtree(tree.Local, node) {
		if moved == node || moved.FindDocument() == moved {
			l.inheritBase(moved, newPath+moved.GetPath(tree.Local)[len(oldPath):])
		}
	}
}

// inheritBase gives node the base of the document that was last used at path, if there was one.
func (l *accessLog) inheritBase(node *tree.Node, path string) {
	base := node.Base
	if vacated := l.database.TakeVacatedBase(path); vacated != readbase.Unused {
		base = vacated
	} else if moved := l.movedDocuments[path]; moved != nil && moved != node && moved.Kind == node.Kind {
		base = readbase.Pin(block.Hash{})
	}
	l.setBase(node, base)
}

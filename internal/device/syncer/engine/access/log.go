// Package access records, from events, which versions applications have read, written or still have open.
// Any doubt counts as a read, so a base is pinned only if its revision was certainly never opened.
package access

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/accesswatch"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Config holds the dependencies of a Log.
type Config struct {
	Trees      *tree.Tree
	State      *statedb.State
	Copies     interface{ ReleaseOwnCopy(original *tree.Node) }
	Writers    *WriterPoller
	Database   *statedb.Database
	Filesystem localfs.Filesystem
	Tracker    accesswatch.Tracker
	Now        func() time.Time
	IsWatched  func() bool
}

// Log keeps tree.Node.Base of each document, which is a package or a file outside any package. A pinned base means that an
// earlier version was used here, and that the one on disk was certainly never opened. Any doubt unpins it; see classifier.Classifier.
type Log struct {
	Config
	// OnUse is called for each open and read of a known file.
	OnUse       func(node *tree.Node)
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
	// movedDocuments indexes the documents by tree.Node.ReadPath.
	movedDocuments map[string]*tree.Node
	formerPaths    map[api.FileID][]string // The keys of state.UnreadDepartures.
	// expiryCheckTime is when DeleteExpiredSteps last did its work.
	expiryCheckTime time.Time
}

// NewLog returns a Log that tracks no node yet.
func NewLog(config Config) *Log {
	return &Log{
		Config: config, directories: map[uint64]*tree.Node{}, overwritten: tree.Set{}, isRead: map[*tree.Node]bool{},
		changes: map[*tree.Node]explainedChange{}, movedDocuments: map[string]*tree.Node{}, formerPaths: map[api.FileID][]string{},
	}
}

func (l *Log) isObserving() bool {
	return l.Tracker != nil && l.Tracker.IsComplete()
}

// HasUncommittedWrite reports whether the file node was written while its base was pinned.
func (l *Log) HasUncommittedWrite(node *tree.Node) bool { return l.overwritten.Contains(node) }

// IsKnownRead reports whether the revision that has replaced the file node was opened.
func (l *Log) IsKnownRead(node *tree.Node) bool { return l.isRead[node] }

// WatchDirectory requests the events of the directory at path.
func (l *Log) WatchDirectory(path string, identity uint64) {
	if l.Tracker != nil {
		l.Tracker.WatchDirectory(path, identity)
	}
}

// TrackNode follows every change of node.
func (l *Log) TrackNode(node *tree.Node) {
	switch identity := node.GetWatchKey(); {
	case l.Tracker == nil:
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
		l.Database.RecordVacatedBase(*node.ReadPath, readbase.Pin(block.Hash{}))
	}
}

// ApplyEventsBeforeScan applies the events so far, and keeps those of unknown files for the scan.
func (l *Log) ApplyEventsBeforeScan() {
	l.unresolved = l.applyEvents(append(l.unresolved, l.takeEvents()...))
}

// ApplyEventsAfterScan applies the events of the files that the scan has found.
func (l *Log) ApplyEventsAfterScan() {
	l.applyEvents(l.unresolved)
	l.unresolved = l.applyEvents(l.takeEvents())
}

func (l *Log) takeEvents() []readbase.Event {
	if l.Tracker == nil {
		return nil
	}
	events := append(l.deferred, l.Tracker.TakeEvents()...)
	l.deferred = nil
	return events
}

// findFile falls back to the remote tree for a file that is absent between the steps of a save.
func (l *Log) findFile(event readbase.Event) *tree.Node {
	location := tree.Location{Parent: l.directories[event.DirectoryIdentity], Name: event.Name}
	if event.DirectoryIdentity == l.Trees.Root().GetWatchKey() {
		location.Parent = l.Trees.Root()
	}
	if location.Parent == nil {
		return nil
	}
	node := l.Trees.FindChild(tree.Local, location)
	if node == nil {
		if node = l.Trees.FindChild(tree.Remote, location); node != nil && !node.IsDeletedLocally() {
			return nil
		}
	}
	return node
}

// applyEvents returns the events of unknown files.
func (l *Log) applyEvents(events []readbase.Event) (unresolved []readbase.Event) {
	hasLostEvents := false
	for _, event := range events {
		node := l.findFile(event)
		if node != nil && node.Kind == localfs.KindFile {
			if l.recordChangeCause(node, event.Kind); event.Kind == readbase.Read || event.Kind == readbase.Opened {
				l.OnUse(node)
			}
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
			l.Writers.handleDescriptorEvent(node, event.Kind)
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
func (l *Log) recordRead(node *tree.Node) {
	document := node.FindDocument()
	if _, isReplaced := l.isRead[node]; isReplaced {
		l.isRead[node] = true
	}
	l.clearReadPath(document)
	l.SetBase(document, readbase.Current)
}

func (l *Log) isSyncedOnDisk(node *tree.Node) bool {
	if node.Local == nil {
		return false
	}
	info, err := l.Filesystem.Stat(node.GetPath(tree.Local))
	return err == nil && node.HasSyncedMetadata(info.Size, info.ModifiedTime)
}

// SetBase sets the base of document. Without complete events, it pins nothing.
func (l *Log) SetBase(document *tree.Node, base readbase.Base) {
	if base.IsPinned() && !l.isObserving() {
		base = readbase.Current
	} else if document.Base.IsPinned() && !base.IsPinned() {
		l.Copies.ReleaseOwnCopy(document)
		l.releaseFormerPaths(document)
	}
	if delete(l.overwritten, document); document.Base != base {
		document.Base = base
		l.Trees.MarkChanged(document)
	}
}

// unpinBases follows a period without events, in which any file may have been read.
func (l *Log) unpinBases() {
	for node := range l.Trees.All() {
		if node.Base.IsPinned() {
			l.SetBase(node, readbase.Current)
		}
	}
}

// RestoreBases runs at start-up, before the first scan.
func (l *Log) RestoreBases() {
	for node := range l.Trees.All() {
		node.SetFlag(tree.OwnConflictCopy, false) // A save may have begun from another version meanwhile.
	}
	l.unpinBases()
}

// RecordUse notes that an application has node open, which it may have read before the client started.
func (l *Log) RecordUse(node *tree.Node) {
	if document := node.FindDocument(); document.Base == readbase.Unused {
		l.SetBase(document, readbase.Current)
	}
}

// RecordLocalMove gives a base to a package that has received used files, as by the rename of a temporary directory.
func (l *Log) RecordLocalMove(node *tree.Node) {
	isUsed := func(member *tree.Node) bool { return member.Base != readbase.Unused }
	if root := tree.FindPackage(tree.Local, node); root != nil && root.Base == readbase.Unused && slices.ContainsFunc(l.Trees.ListSubtree(tree.Local, node), isUsed) {
		l.RecordUse(root)
	}
}

// RecordReplacement runs when a remote revision of node has just been put on disk, before the local tree shows it.
// The events of the previous revision must have been applied, and none of the new one.
func (l *Log) RecordReplacement(node *tree.Node) {
	delete(l.changes, node)
	if l.isObserving() && node.Kind == localfs.KindFile && (node.Local != nil || node.FindDocument() != node) {
		l.isRead[node] = false
	}
	if document := node.FindDocument(); document != node {
		l.SetBase(document, document.Base.ApplyReplacement(block.Hash{}))
	} else if node.Local != nil {
		l.SetBase(node, node.Base.ApplyReplacement(node.Local.ID))
	} else {
		l.inheritBase(node, node.Remote.GetPath(tree.Local))
	}
}

// ApplyEventsUntilRename applies the events that precede the engine's rename to location. They concern the previous entry.
func (l *Log) ApplyEventsUntilRename(location tree.Location) {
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

// RecordDeparture runs before a remote change moves or deletes the local entry of node.
func (l *Log) RecordDeparture(node *tree.Node) {
	if node.Base != readbase.Unused {
		l.Database.RecordVacatedBase(node.GetPath(tree.Local), node.Base.ApplyReplacement(node.Local.ID))
	}
}

// RecordMove runs when a remote change has moved node to location on disk, before the local tree shows it.
func (l *Log) RecordMove(node *tree.Node, location tree.Location) {
	l.ApplyEventsUntilRename(location)
	l.RecordDeparture(node)
	l.RecordReadPaths(node, node.GetPath(tree.Local))
	for _, directory := range [...]*tree.Node{node.Local.Parent, location.Parent} {
		if root := tree.FindPackage(tree.Local, directory); root != nil {
			l.SetBase(root, root.Base.ApplyReplacement(block.Hash{}))
		}
	}
	oldPath, newPath := node.GetPath(tree.Local), location.GetPath(tree.Local)
	for _, moved := range l.Trees.ListSubtree(tree.Local, node) {
		if moved == node || moved.FindDocument() == moved {
			l.inheritBase(moved, newPath+moved.GetPath(tree.Local)[len(oldPath):])
		}
	}
}

// inheritBase gives node the base of the document that was last used at path, if there was one.
func (l *Log) inheritBase(node *tree.Node, path string) {
	base := node.Base
	if vacated := l.Database.TakeVacatedBase(path); vacated != readbase.Unused {
		base = vacated
	} else if moved := l.movedDocuments[path]; moved != nil && moved != node && moved.Kind == node.Kind {
		base = readbase.Pin(block.Hash{})
	}
	l.SetBase(node, base)
}

// ForgetLocalDeletions makes the locally deleted ones among nodes download again.
func (l *Log) ForgetLocalDeletions(nodes []*tree.Node) {
	for _, node := range nodes {
		if node.IsDeletedLocally() {
			if node.Kind == localfs.KindFile && !node.Remote.HasSameData(node.Synced.Content) { // An application may still have the deleted version.
				l.SetBase(node, node.Base.ApplyReplacement(node.Synced.ID))
			}
			l.Trees.SetSynced(node, nil)
		}
	}
}

// A change of attributes, as by chmod or touch, makes the engine hash a file again. It is neither a read nor an edit.

// changeCause is what the events of a file since its last hash say about its new fingerprint.
type changeCause uint8

const (
	// possibleWrite includes every unknown cause.
	possibleWrite changeCause = iota
	attributesOnly
	// attributesOrMapping means that a process also had the file open for writing. A write through a mapping causes no event.
	attributesOrMapping
)

type explainedChange struct {
	cause       changeCause
	fingerprint localfs.Fingerprint
}

// HasOnlyNewAttributes reports whether events explain the fingerprint of node without a write.
func (l *Log) HasOnlyNewAttributes(node *tree.Node) bool {
	return l.changes[node] == explainedChange{attributesOnly, node.Fingerprint}
}

// ForgetChangeCause follows each hash of node.
func (l *Log) ForgetChangeCause(node *tree.Node) { delete(l.changes, node) }

// recordChangeCause takes each event of the file node.
func (l *Log) recordChangeCause(node *tree.Node, kind readbase.EventKind) {
	change, isRecorded := l.changes[node]
	switch {
	case node.Local == nil || isRecorded && change.cause == possibleWrite:
	case kind == readbase.Released && isRecorded && l.mayBeCached(node):
		l.changes[node] = explainedChange{attributesOrMapping, change.fingerprint}
	case kind == readbase.Written && (isRecorded || node.NeedsHash()):
		l.changes[node] = explainedChange{}
	case kind == readbase.Written || kind == readbase.AttributesChanged && (isRecorded || node.HasSyncedData()):
		info, err := l.Filesystem.Stat(node.GetPath(tree.Local))
		if err == nil && info.Fingerprint() == node.Fingerprint {
			return // The event precedes the scan or the installation.
		}
		// A write through another link, or by another machine, causes no event here.
		mayHideWrite := info.HasOtherLinks || l.IsWatched != nil && !l.IsWatched()
		if l.changes[node] = (explainedChange{}); kind == readbase.AttributesChanged && err == nil && info.Identity == node.Fingerprint.Identity && !mayHideWrite {
			l.changes[node] = explainedChange{max(change.cause, attributesOnly), info.Fingerprint()}
		}
	}
}

// mayBeCached is false if no page of node is in memory, so that nothing has just written it through a mapping.
func (l *Log) mayBeCached(node *tree.Node) bool {
	file, err := l.Filesystem.Open(node.GetPath(tree.Local))
	if err != nil {
		return true
	}
	defer file.Close()
	mappable, isMappable := file.(localfs.Mappable)
	return !isMappable || mappable.MayBeCached()
}

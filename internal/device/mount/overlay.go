package mount

import (
	"cmp"
	"path"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/readbase"
)

// A key identifies an entry: its file ID, or localKeyBit plus the ID of its change while the server does not have it.
const localKeyBit api.FileID = 1 << 63

func isLocalKey(key api.FileID) bool { return key&localKeyBit != 0 }

// location is a name in a directory, compared as the server does.
type location struct {
	parentKey  api.FileID
	foldedName string
}

func newLocation(parentKey api.FileID, name string) location {
	return location{parentKey, api.FoldName(name)}
}

// changeRecord is the stored part of a change, apart from its node.
type changeRecord struct {
	ID uint64 `json:"id"`
	// Remote is the server's entry on which the change is based. It is zero for a new entry.
	Remote    listings.Entry `json:"remote,omitzero"`
	ParentKey api.FileID     `json:"parent"`
	Name      string         `json:"name"`
	// DirectoryPath is created again if the parent is deleted on the server.
	DirectoryPath string `json:"directory_path,omitempty"`
	IsDeleted     bool   `json:"deleted,omitempty"`
	// IsRemoved means that the server has acknowledged the deletion.
	IsRemoved bool `json:"removed,omitempty"`
	// IsStale means that the content derives from something other than Remote, and must become a conflict copy.
	IsStale    bool       `json:"stale,omitempty"`
	ConflictOf api.FileID `json:"conflict_of,omitzero"`
	// BaseSeq is the state of the namespace that the change modifies.
	BaseSeq api.Seq `json:"base_seq,omitempty"`
	// GroupReadSeq is when the process that wrote the file last read its group, or 0.
	GroupReadSeq api.Seq `json:"group_read_seq,omitempty"`
	// AcknowledgedSeq is the last commit of the change, and CreationSeq the one that created its directory.
	AcknowledgedSeq api.Seq `json:"acknowledged_seq,omitempty"`
	CreationSeq     api.Seq `json:"creation_seq,omitempty"`
	IsConfirmed     bool    `json:"confirmed,omitempty"`
}

// change is the local state of one entry. A save through a temporary file gives it another node.
type change struct {
	changeRecord
	ns *namespace
	// node is nil if the entry is deleted.
	node *node
	// firstNumber and lastNumber are the first and the last local operation that is not acknowledged.
	firstNumber, lastNumber uint64
	modifiedTime            time.Time
	// isUrgent waives the removal delay.
	isUrgent   bool
	isInFlight bool
	isDropped  bool
	// awaitsParent delays the change until its new parent has a file ID.
	awaitsParent bool
	blockedErr   error
	retryTime    time.Time
	// waitReason is the planner's last reason not to commit the change.
	waitReason string

	upload       *upload
	forcedHashes []block.Hash
	// saved is the content in the last checkpoint.
	saved *savedContent
	// guardedGroup is set only in the marker of a group.
	guardedGroup *group
	// copyOf is the file of which this is a conflict copy, until that is acknowledged.
	copyOf api.FileID
	// saver is the process that made the last save, with its base.
	saver saver
}

func (c *change) getKey() api.FileID { return cmp.Or(c.Remote.FileID, localKeyBit|api.FileID(c.ID)) }

func (c *change) getKind() api.Kind {
	if c.node != nil {
		return c.node.kind
	}
	return c.Remote.Kind
}

func (c *change) isNew() bool { return c.Remote.FileID == 0 }

func (c *change) isMoved() bool {
	return !c.isNew() && !c.IsDeleted && (c.ParentKey != c.Remote.ParentID || c.Name != c.Remote.Name)
}

// hasNewContent reports whether the bytes or the symlink target may differ from the server's.
func (c *change) hasNewContent() bool {
	if c.node == nil || c.node.file == nil {
		return c.node != nil && c.node.attributes.Target != c.Remote.Target
	}
	summary := c.node.file.GetSummary()
	return c.isNew() || c.node.activeWriteCount > 0 || summary.IsModified || summary.Source.ContentID != c.Remote.ContentID
}

// needsPut reports whether a file or symlink needs a new revision.
func (c *change) needsPut() bool {
	if c.node == nil || c.node.kind == api.KindDirectory {
		return false
	}
	attributes := c.node.attributes
	return c.hasNewContent() || attributes.IsExecutable != c.Remote.IsExecutable || !attributes.ModifiedTime.Equal(c.Remote.ModifiedTime)
}

// isPending reports whether the server lacks some of the change.
func (c *change) isPending() bool {
	if c.IsDeleted {
		return c.isInFlight || !c.isNew() && !c.IsRemoved
	}
	return c.isInFlight || c.isNew() || c.isMoved() || c.needsPut()
}

// markUnsaved schedules a checkpoint of c.
func (c *change) markUnsaved() {
	f := c.ns.filesystem
	f.unsavedChanges[c] = true
	f.checkpointSignal.notify()
}

// markModified records a local operation.
func (c *change) markModified() {
	f := c.ns.filesystem
	f.lastChangeNumber++
	c.firstNumber, c.lastNumber, c.modifiedTime = cmp.Or(c.firstNumber, f.lastChangeNumber), f.lastChangeNumber, time.Now()
	c.retryTime, c.ns.queue[c] = time.Time{}, true
	c.markUnsaved()
	c.ns.wakeCommitter()
}

// addChange starts a change of remote, which is zero for a new entry. The caller places or deletes it.
func (ns *namespace) addChange(remote listings.Entry, target *node) *change {
	ns.filesystem.lastChangeNumber++
	added := &change{ns: ns, changeRecord: changeRecord{ID: ns.filesystem.lastChangeNumber, Remote: remote, BaseSeq: ns.tree.Seq()}}
	added.indexRemote()
	added.setNode(target)
	added.markModified()
	return added
}

func (c *change) indexRemote() {
	if c.ns.changes[c.getKey()] = c; !c.isNew() && !c.IsRemoved {
		c.ns.origins[newLocation(c.Remote.ParentID, c.Remote.Name)] = c
	}
}

func (c *change) unindexRemote() {
	if c.ns.changes[c.getKey()] == c {
		delete(c.ns.changes, c.getKey())
	}
	if origin := newLocation(c.Remote.ParentID, c.Remote.Name); c.ns.origins[origin] == c {
		delete(c.ns.origins, origin)
	}
}

// setNode makes target, which may be nil, the node of c. The caller releases or reuses the former node.
func (c *change) setNode(target *node) {
	if c.node != nil && c.node.change == c {
		c.node.change = nil
	}
	delete(c.ns.nodes, c.getKey())
	if c.node = target; target != nil {
		if c.ns.nodes[target.key] == target {
			delete(c.ns.nodes, target.key)
		}
		target.change, target.key, target.historyNumber, c.ns.nodes[c.getKey()] = c, c.getKey(), c.ns.historyNumber, target
	}
}

// setRemote changes the base of c, and with it possibly its key.
func (c *change) setRemote(remote listings.Entry) {
	ns, oldKey, target := c.ns, c.getKey(), c.node
	c.setNode(nil)
	c.unindexRemote()
	c.Remote = remote
	c.indexRemote()
	c.setNode(target)
	if c.markUnsaved(); oldKey != c.getKey() {
		ns.moveChildren(oldKey, c.getKey(), true)
	}
}

// moveChildren moves the changes in one directory to another. Of two with one name, the one that was visible keeps it.
func (ns *namespace) moveChildren(oldKey, newKey api.FileID, wasVisible bool) {
	for _, child := range ns.links[oldKey] {
		if resident := ns.links[newKey][api.FoldName(child.Name)]; resident != nil && wasVisible {
			resident.takeConflictName(0)
		} else if resident != nil {
			child.place(newKey, ns.findConflictName(newKey, child.Name))
			ns.reportConflictCopy(child.getPath())
			continue
		}
		child.place(newKey, child.Name)
	}
}

func (c *change) unlink() {
	siblings, foldedName := c.ns.links[c.ParentKey], api.FoldName(c.Name)
	if siblings[foldedName] == c {
		if delete(siblings, foldedName); len(siblings) == 0 {
			delete(c.ns.links, c.ParentKey)
		}
	}
}

func (c *change) link() {
	if c.ns.links[c.ParentKey] == nil {
		c.ns.links[c.ParentKey] = map[string]*change{}
	}
	c.ns.links[c.ParentKey][api.FoldName(c.Name)] = c
}

// place shows c at a location that has no other change.
func (c *change) place(parentKey api.FileID, name string) {
	c.unlink()
	c.ParentKey, c.Name, c.IsDeleted = parentKey, name, false
	if directoryPath, isKnown := c.ns.getPath(parentKey); isKnown {
		c.DirectoryPath = directoryPath
	}
	if c.isNew() && c.getKind() == api.KindFile {
		c.ns.setNameBase(parentKey, name, readbase.Pin(localLineage))
	}
	c.link()
	c.markUnsaved()
}

// relocate is place for a move that the kernel did not request.
func (c *change) relocate(parentKey api.FileID, name string) {
	c.invalidateName()
	c.place(parentKey, name)
	c.invalidateName()
}

func (c *change) invalidateName() { c.ns.filesystem.invalidate(c.ns.nodes[c.ParentKey], c.Name) }

// markDeleted removes c from the view. The caller releases or reuses its node.
func (c *change) markDeleted() {
	c.unlink()
	c.setNode(nil)
	c.cancelUpload()
	if c.IsDeleted, c.IsStale = true, false; c.isNew() && !c.isInFlight {
		c.drop()
	} else {
		c.markModified()
	}
}

// drop removes c from the overlay, so that the cached tree shows through.
func (c *change) drop() {
	ns, target := c.ns, c.node
	c.unlink()
	c.unindexRemote()
	c.cancelUpload()
	delete(ns.queue, c)
	ns.deletions.RemovePending(c.Remote.FileID, false, time.Time{})
	ns.rewrites.RemovePending(c.Remote.FileID, false, time.Time{})
	isAcknowledged := !c.isPending()
	c.isDropped, c.node = true, nil
	c.markUnsaved()
	current, isCached := ns.tree.GetEntry(c.Remote.FileID)
	if !c.isNew() && !c.IsRemoved && (!isAcknowledged || current.Revision != c.Remote.Revision) {
		c.invalidateName()
		ns.filesystem.invalidate(ns.nodes[c.Remote.ParentID], c.Remote.Name)
		ns.filesystem.invalidate(ns.nodes[current.ParentID], current.Name)
	}
	if target == nil {
		return
	}
	target.change, target.entry = nil, c.Remote
	if target.local.Permissions != nil || target.local.ExtendedAttributes != nil {
		ns.tree.SetAnnotation(annotationLocal, c.Remote.FileID, target.local)
	}
	switch {
	case c.isNew():
		target.isUnlinked = true
		c.invalidateName()
		delete(ns.nodes, target.key)
	case !isAcknowledged && target.kind != api.KindDirectory:
		delete(ns.nodes, target.key)
		target.entry.ContentID, target.lastSeq = block.Hash{}, c.BaseSeq
	case isCached || ns.tree.IsListed(c.Remote.ParentID):
		ns.refreshNode(target, current, c.BaseSeq)
	}
	target.releaseIfUnused()
}

// getLocation returns the parent and name of key in the view.
func (ns *namespace) getLocation(key api.FileID) (parentKey api.FileID, name string, isKnown bool) {
	if found := ns.changes[key]; found != nil {
		return found.ParentKey, found.Name, true
	}
	entry, isKnown := ns.tree.GetEntry(key)
	return entry.ParentID, entry.Name, isKnown
}

// getPath returns the path of key in the view, which is empty for the root.
func (ns *namespace) getPath(key api.FileID) (entryPath string, isKnown bool) {
	for depth := 0; key != api.RootID; depth++ {
		parentKey, name, isKnown := ns.getLocation(key)
		if !isKnown || depth > api.MaxPathDepth { // A local and a remote move can form a cycle.
			return "", false
		}
		key, entryPath = parentKey, path.Join(name, entryPath)
	}
	return entryPath, true
}

// getPath returns the current path of c, or the last known one.
func (c *change) getPath() string {
	if directoryPath, isKnown := c.ns.getPath(c.ParentKey); isKnown {
		c.DirectoryPath = directoryPath
	}
	return path.Join(c.DirectoryPath, c.Name)
}

// beginChange returns the change that a modification of the file or symlink n belongs to, or nil if n is unlinked.
func (n *node) beginChange() *change {
	ns := n.ns
	if n.change != nil || n.isUnlinked {
		return n.change
	}
	parentKey, name, remote := n.entry.ParentID, n.entry.Name, n.entry
	isSuperseded := n.isSuperseded()
	if n.historyNumber != ns.historyNumber {
		parentKey, remote = ns.newOrphanKey(), listings.Entry{}
	} else if current, isCached := ns.tree.GetEntry(remote.FileID); isSuperseded && isCached {
		// The node hides the newer revision until the server refuses the commit.
		parentKey, name = current.ParentID, current.Name
		remote.ParentID, remote.Name = parentKey, name
	}
	conflictOf := api.FileID(0)
	if occupant := ns.getCachedChild(parentKey, name); ns.changes[remote.FileID] != nil || occupant.exists() && occupant.getKey() != remote.FileID {
		conflictOf, remote, name = remote.FileID, listings.Entry{}, ns.findConflictName(parentKey, name)
		ns.reportConflictCopy(path.Join(n.directoryPath, name))
	}
	added := ns.addChange(remote, n)
	added.DirectoryPath, added.ConflictOf = n.directoryPath, conflictOf
	if added.place(parentKey, name); isSuperseded {
		added.BaseSeq, added.IsStale = min(added.BaseSeq, n.lastSeq), remote.FileID != 0 && remote.ContentID.IsZero()
		added.invalidateName()
	}
	return added
}

// newOrphanKey returns the key of a directory that does not exist, so that its children are committed by path.
func (ns *namespace) newOrphanKey() api.FileID {
	ns.filesystem.lastChangeNumber++
	return localKeyBit | api.FileID(ns.filesystem.lastChangeNumber)
}

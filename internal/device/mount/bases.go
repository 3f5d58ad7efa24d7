package mount

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/readbase"
)

// A save is stale if another device's revision has arrived since its process, or else anything on this
// device, last read or wrote the file. Saves on this device never make each other stale, so a base names a
// lineage: the last content from another device, which this device's own revisions keep.

const (
	maxProcessBaseFiles = 65536
	maxProcessesPerFile = 8
)

// localLineage is the lineage of a file that this device created.
var localLineage = readbase.UnknownContentID

// Process identifies a thread group and its parent. 0 is unknown. A reused ID can cause a needless conflict copy.
type Process struct{ ID, ParentID uint64 }

type saver struct {
	process uint64
	base    readbase.Base
}

type entryKey struct {
	ns  *namespace
	key api.FileID
}

type processBase struct {
	process uint64
	base    readbase.Base
	// hasRead is false for a process that has only written, such as a shell. Reads by its children count for it.
	hasRead bool
}

// deviceBase is stored for each file that was read or written here.
type deviceBase struct {
	Base readbase.Base `json:"base,omitempty"`
	// OwnContent is the last content that this device committed, and OwnLineage its lineage.
	OwnContent readbase.Base `json:"own,omitempty"`
	OwnLineage block.Hash    `json:"lineage,omitzero"`
}

// loadBase returns the stored base of entry's file and the lineage of entry.
func (ns *namespace) loadBase(entry listings.Entry) (stored deviceBase, lineage block.Hash) {
	if entry.FileID == 0 {
		return stored, localLineage
	}
	if ns.tree.GetAnnotation(annotationBase, entry.FileID, &stored); stored.OwnContent == readbase.Pin(entry.ContentID) {
		return stored, stored.OwnLineage
	}
	return stored, entry.ContentID
}

// getNameBase returns the base of the last file that was used at a name. It applies to another
// device's file that has taken the name, as when two devices create it, until that file is read.
func (ns *namespace) getNameBase(parentKey api.FileID, name string) (base readbase.Base) {
	if key := ns.hashLocation(parentKey, name); key != 0 {
		ns.tree.GetAnnotation(annotationNameBase, key, &base)
	}
	return base
}

func (ns *namespace) setNameBase(parentKey api.FileID, name string, base readbase.Base) {
	if key := ns.hashLocation(parentKey, name); key != 0 {
		ns.tree.SetAnnotation(annotationNameBase, key, base)
	}
}

// hashLocation uses the path within a package, because a conflict replaces the package's directories.
// Elsewhere it returns 0 until the parent has a file ID.
func (ns *namespace) hashLocation(parentKey api.FileID, name string) api.FileID {
	directory, _ := ns.getPath(parentKey)
	if _, isPackage := getGroupPath(directory, api.KindDirectory); !isPackage && isLocalKey(parentKey) {
		return 0
	} else if !isPackage {
		directory = parentKey.String()
	}
	return hashPath(directory + "/" + name)
}

// hashPath returns the key of an annotation that belongs to a path.
func hashPath(entryPath string) api.FileID {
	digest := block.Sum([]byte(api.FoldName(entryPath)))
	return api.FileID(binary.BigEndian.Uint64(digest[:]))
}

// recordArrival notes that process has created c, or moved it to a free name.
func (c *change) recordArrival(process Process) {
	if c.linkSaveAtReadPath(process); c.getKind() != api.KindFile {
		return
	} else if c.isNew() {
		c.ns.recordUse(c.getKey(), c.Remote, process, false)
		c.recordGroupBase(process, false)
	} else {
		c.ns.setNameBase(c.ParentKey, c.Name, readbase.Unused)
	}
}

// recordLostName makes the processes that wrote the new file c stale for the file that has its name on the server.
func (c *change) recordLostName(winnerID api.FileID) {
	bases, _ := c.ns.filesystem.processBases.Peek(entryKey{c.ns, c.getKey()})
	if c.isNew() && len(bases) > 0 {
		c.ns.filesystem.processBases.Add(entryKey{c.ns, winnerID}, slices.Clone(bases))
	}
}

// recordUse sets the bases of process and of the device to entry, which has key.
func (ns *namespace) recordUse(key api.FileID, entry listings.Entry, process Process, isRead bool) {
	ns.recordDocumentPath(key, entry.FileID)
	stored, lineage := ns.loadBase(entry)
	base := readbase.Pin(lineage)
	if entry.FileID != 0 && stored.Base != base {
		stored.Base = base
		ns.tree.SetAnnotation(annotationBase, entry.FileID, stored)
		ns.setNameBase(entry.ParentID, entry.Name, base)
		ns.filesystem.treeSignal.notify()
	}
	bases, _ := ns.filesystem.processBases.Get(entryKey{ns, key})
	updated := processBase{process: process.ID, base: base, hasRead: isRead}
	for index := range bases {
		if other := &bases[index]; other.process == process.ID {
			updated.hasRead = updated.hasRead || other.hasRead
		} else if isRead && other.process == process.ParentID && !other.hasRead {
			other.base = base
		}
	}
	if process.ID == 0 {
		return
	}
	bases = slices.DeleteFunc(bases, func(other processBase) bool { return other.process == process.ID })
	if len(bases) == maxProcessesPerFile { // Long-lived editors are the oldest, so the newest gives way.
		bases = bases[:maxProcessesPerFile-1]
	}
	ns.filesystem.processBases.Add(entryKey{ns, key}, append(bases, updated))
}

func (n *node) recordRead(process Process) {
	maps.DeleteFunc(n.ns.lastCopies, func(_ api.FileID, last conflictCopy) bool { return last.fileID == n.key })
	if n.isUnlinked || n.ns.isPast || n.historyNumber != n.ns.historyNumber {
		return
	} else if n.change != nil {
		n.ns.recordGroupUse(n.change.ParentKey, n.change.Name, process, true)
	} else if !n.isSuperseded() {
		n.ns.recordGroupUse(n.entry.ParentID, n.entry.Name, process, true)
	}
	switch {
	case n.change == nil:
		n.ns.recordUse(n.key, n.entry, process, true)
	case n.change.isNew():
		n.ns.setNameBase(n.change.ParentKey, n.change.Name, readbase.Pin(localLineage))
		n.ns.recordUse(n.key, n.change.Remote, process, true)
	case !n.change.IsStale:
		n.ns.recordUse(n.key, n.change.Remote, process, true)
	}
}

// checkBase marks c as stale if process replaces content that it has not seen. A losing save keeps its base.
func (c *change) checkBase(process Process) {
	if c.getKind() != api.KindFile {
		return
	}
	c.recordGroupBase(process, true)
	stored, lineage := c.ns.loadBase(c.Remote)
	bases, _ := c.ns.filesystem.processBases.Get(entryKey{c.ns, c.getKey()})
	base := stored.Base
	if base == readbase.Unused && !c.isNew() {
		base = c.ns.getNameBase(c.ParentKey, c.Name)
	}
	if index := slices.IndexFunc(bases, func(other processBase) bool { return other.process == process.ID }); index >= 0 {
		base = bases[index].base
	}
	if c.saver = (saver{process.ID, base}); base == readbase.Unused {
		c.saver.base = readbase.Pin(lineage)
	}
	if c.IsStale = c.IsStale || !c.isNew() && base.IsStale(lineage); !c.IsStale {
		c.ns.recordUse(c.getKey(), c.Remote, process, false)
	}
}

// recordOwnRevision continues the lineage of c.Remote in its acknowledged successor.
func (c *change) recordOwnRevision(successor listings.Entry) {
	c.ns.recordDocumentPath(c.getKey(), successor.FileID)
	stored, lineage := c.ns.loadBase(c.Remote)
	if stored.OwnContent, stored.OwnLineage = readbase.Pin(successor.ContentID), lineage; stored.Base == readbase.Unused {
		stored.Base = readbase.Pin(lineage)
	}
	c.ns.tree.SetAnnotation(annotationBase, successor.FileID, stored)
	if bases, isFound := c.ns.filesystem.processBases.Peek(entryKey{c.ns, c.getKey()}); isFound && c.isNew() {
		c.ns.filesystem.processBases.Remove(entryKey{c.ns, c.getKey()})
		c.ns.filesystem.processBases.Add(entryKey{c.ns, successor.FileID}, bases)
	}
}

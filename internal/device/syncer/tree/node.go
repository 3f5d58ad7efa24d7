// Package tree holds the three trees of a synced directory: local (the disk as
// last scanned), remote (the server as of the cursor) and synced (the last state
// on which both agreed). One Node links an entry's three versions, and equal
// versions share one Entry. The package does no I/O.
package tree

import (
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
)

// NodeID identifies a node on this device. The ID of a released node is reused.
type NodeID uint32

// RootID is the ID of the root directory.
const RootID NodeID = 0

// Side selects one of the two trees that are indexed by location.
type Side uint8

// The indexed trees.
const (
	Local Side = iota
	Remote
)

// BothSides lists the indexed trees.
var BothSides = [...]Side{Local, Remote}

// Location is the position of an entry.
type Location struct {
	Parent *Node
	Name   string
}

// Content is the data and attributes of an entry. It is zero for a directory.
type Content struct {
	// ID is the content ID of a file. It is zero while a local file is not hashed.
	ID           block.Hash
	Size         int64
	ModifiedTime int64
	Target       string
	IsExecutable bool
}

// HasSameData compares two contents without their attributes.
func (c Content) HasSameData(other Content) bool { return c.ID == other.ID && c.Target == other.Target }

// Entry is a node's state in one tree. Entries are immutable.
type Entry struct {
	Location
	Content
}

// WithLocation returns a copy of e at location.
func (e *Entry) WithLocation(location Location) *Entry { return &Entry{location, e.Content} }

// WithContent returns a copy of e with content.
func (e *Entry) WithContent(content Content) *Entry { return &Entry{e.Location, content} }

// Equal compares two entries, either of which may be nil.
func (e *Entry) Equal(other *Entry) bool {
	return e == other || e != nil && other != nil && *e == *other
}

// DiffersFrom reports whether e was created, deleted, moved or rewritten relative to base. Attributes do not count.
func (e *Entry) DiffersFrom(base *Entry) bool {
	if e == nil || base == nil {
		return e != base
	}
	return e.Location != base.Location || !e.HasSameData(base.Content)
}

// Flags are boolean properties of a node. The values are stored in the state database.
type Flags uint16

const (
	// MountPoint marks a directory on another volume than its parent.
	MountPoint Flags = 1 << iota
	// AuthoredHere marks a file whose remote content was committed by this device.
	AuthoredHere
	// OwnConflictCopy marks the copy that receives this device's losing saves of ConflictOf.
	OwnConflictCopy
	// UnsentConflict means that the next operation on the node carries ConflictOf.
	UnsentConflict
	// OverwrittenByMove makes a file count as edited even if its content is the same. The source
	// of the move is deleted, so a concurrent deletion of this file would remove the last copy.
	OverwrittenByMove
	// RewrittenRemotely marks a locally deleted file that another device has since committed, even with the same content.
	RewrittenRemotely
	// HashedWhileOpen marks a file whose bytes may differ from its content ID although its fingerprint matches.
	HashedWhileOpen
	// PresumedUnwritten marks a file that is to be hashed again although no application is known to have written it.
	PresumedUnwritten
	// Placeholder marks a local file that is a stub: its bytes are only on the server.
	Placeholder
	// Pinned marks an entry whose files stay complete on disk. IsPinned includes the ancestors.
	Pinned
	// Unlisted marks a directory of which the remote tree may lack children; see package engine/listings.
	Unlisted
	// Unrecorded marks a node of an on-demand directory whose local entry has vanished or was replaced without a record; see package stub.
	Unrecorded
	// Installing marks a directory that was listed on demand, until its children are on disk.
	Installing
	_ // 7b4767fc sets this bit in stored nodes.
	// Reincluded marks a file that the rules have omitted, until the server is known to have it; see holds.LastCopyGuard.
	Reincluded
)

// Verification says whether the fingerprint of a local file vouches for its content ID.
type Verification uint8

const (
	// Verified means that this run of the client has read or written the bytes.
	Verified Verification = iota
	// Unverified means that an earlier run did. The file is read before it is replaced or removed.
	Unverified
	// VerificationDue means that the file is read in any case.
	VerificationDue
)

// Node is a file, directory or symlink. Invariants, kept by the callers of Tree:
//
//  1. The parent of a local entry has a local entry, and likewise for remote entries. Neither tree has a cycle.
//  2. Remote names in a directory are unique under api.FoldName, local names byte for byte.
//  3. Synced entries are merge bases of single nodes, and need not form a tree.
//
// Local, Synced, Remote and FileID change only through Tree. A change to another field is followed by Tree.MarkChanged.
type Node struct {
	ID    NodeID
	Flags Flags
	Kind  localfs.Kind
	// QueueState belongs to the scheduler and is not stored.
	QueueState uint8
	// Verification is not stored.
	Verification Verification
	isUnsaved    bool
	// StubKey is GetStubKey of the local stub. It is not stored.
	StubKey uint32

	Local, Synced, Remote *Entry

	FileID      api.FileID
	Revision    api.Seq // Revision of Remote.
	ConflictOf  api.FileID
	Fingerprint localfs.Fingerprint // Of Local, or of the last local entry if Local is nil.
	// FormerFileID is the file ID of the base of a Reincluded file that has no FileID, because another node had that ID.
	FormerFileID api.FileID
	// Device is that of a local directory. It is not stored.
	Device uint64
	// Base is the content on which a local save of this file or package is based.
	Base readbase.Base
	// ReadPath is the path at which this file or package was last read or written, if another device has moved it since.
	ReadPath *string

	children *childIndex
}

// GetEntry returns the node's entry on side, or nil.
func (n *Node) GetEntry(side Side) *Entry {
	if side == Local {
		return n.Local
	}
	return n.Remote
}

// HasFlag reports whether flag is set.
func (n *Node) HasFlag(flag Flags) bool { return n.Flags&flag != 0 }

// SetFlag sets or clears flag.
func (n *Node) SetFlag(flag Flags, isSet bool) {
	n.Flags &^= flag
	if isSet {
		n.Flags |= flag
	}
}

// IsDirectory reports whether the node is a directory.
func (n *Node) IsDirectory() bool { return n.Kind == localfs.KindDirectory }

// GetWatchKey returns localfs.Info.GetWatchKey of a local directory.
func (n *Node) GetWatchKey() uint64 {
	return localfs.Info{Identity: n.Fingerprint.Identity, Device: n.Device}.GetWatchKey()
}

// IsInSync reports whether the three entries are equal.
func (n *Node) IsInSync() bool { return n.Local == n.Synced && n.Synced == n.Remote }

// NeedsHash reports whether the node is a local file with unknown content.
func (n *Node) NeedsHash() bool {
	return n.Kind == localfs.KindFile && n.Local != nil && n.Local.ID.IsZero()
}

// IsDeletedLocally reports whether a synced entry is absent from the disk but still on the server.
func (n *Node) IsDeletedLocally() bool { return n.Local == nil && n.Synced != nil && n.Remote != nil }

// IsMoved reports whether the entry on side is at another location than the synced entry.
func (n *Node) IsMoved(side Side) bool {
	entry := n.GetEntry(side)
	return entry != nil && n.Synced != nil && entry.Location != n.Synced.Location
}

// GetPath returns the path of the node on side, where it must have an entry.
func (n *Node) GetPath(side Side) string {
	if n.ID == RootID {
		return "."
	}
	return n.GetEntry(side).GetPath(side)
}

// GetPath returns the path of l, resolving the parent on side.
func (l Location) GetPath(side Side) string { return string(l.appendPath(make([]byte, 0, 128), side)) }

func (l Location) appendPath(buffer []byte, side Side) []byte {
	if l.Parent.ID != RootID {
		buffer = append(l.Parent.GetEntry(side).appendPath(buffer, side), '/')
	}
	return append(buffer, l.Name...)
}

// Set is a set of nodes.
type Set map[*Node]struct{}

// Contains reports whether node is a member.
func (s Set) Contains(node *Node) bool {
	_, isMember := s[node]
	return isMember
}

// SetMembership adds or removes node.
func (s Set) SetMembership(node *Node, isMember bool) {
	if isMember {
		s[node] = struct{}{}
	} else {
		delete(s, node)
	}
}

// ListSortedNodes returns the keys of set in ID order.
func ListSortedNodes[Value any](set map[*Node]Value) []*Node {
	nodes := slices.Collect(maps.Keys(set))
	SortNodes(nodes)
	return nodes
}

package journal

import (
	"math"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

const (
	rootID = uint64(api.RootID)
	// currentSeq selects the newest state. It leaves room for exclusive upper bounds.
	currentSeq = math.MaxInt64

	kindFile      = string(api.KindFile)
	kindDirectory = string(api.KindDirectory)
	kindSymlink   = string(api.KindSymlink)
)

type node = journalpb.Node

// entry is a node together with its ancestors, as of one seq.
type entry struct {
	*node
	parent *entry // Nil for the root directory.
}

// rootEntry is immutable and is not stored.
var rootEntry = &entry{node: &node{FileId: rootID, Kind: kindDirectory}}

func (e *entry) isDirectory() bool { return e.Kind == kindDirectory }

// isWithin reports whether e is, or is beneath, the node with ancestorID.
func (e *entry) isWithin(ancestorID uint64) bool {
	for ; e != nil; e = e.parent {
		if e.FileId == ancestorID {
			return true
		}
	}
	return false
}

func (e *entry) getPath() string {
	names := make([]string, 0, 8)
	for ; e.parent != nil; e = e.parent {
		names = append(names, e.Name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// newLocationChange describes where e is, without its content.
func (e *entry) newLocationChange(op api.ChangeOp) *wire.Change {
	return &wire.Change{Op: string(op), FileId: e.FileId, ParentId: e.ParentId, Path: e.getPath(), Kind: e.Kind, Size: e.Size}
}

// newStateChange describes the whole state of e.
func (e *entry) newStateChange(op api.ChangeOp) *wire.Change {
	change := e.newLocationChange(op)
	change.ContentId, change.ConflictOf, change.ContentPurged = e.ContentId, e.ConflictOf, e.IsContentPurged
	// Without the blocks, a reader opens the file and learns that its content is purged.
	if len(e.Blocks) <= api.MaxInlineStateBlocks*block.PackedRefSize && !e.IsContentPurged {
		change.Blocks = e.Blocks
	}
	if attributes := e.Attributes; attributes != nil {
		change.MtimeSeconds, change.MtimeNanos = attributes.MtimeSeconds, attributes.MtimeNanos
		change.Executable, change.Target = attributes.IsExecutable, attributes.Target
	}
	return change
}

// view reads the tree of one namespace as of seq.
type view struct {
	state     *writeBuffer
	namespace uint64
	head      *journalpb.Head
	seq       uint64
	// caller may be nil. It and nowUnixNano decide only roles. No membership has expired if nowUnixNano is 0.
	caller      *journalpb.Caller
	nowUnixNano int64
}

func (v *view) withSeq(seq uint64) *view {
	return &view{state: v.state, namespace: v.namespace, head: v.head, seq: seq, caller: v.caller, nowUnixNano: v.nowUnixNano}
}

// selectSeq returns the view as of a seq from a request, where 0 is the end of the journal.
func (v *view) selectSeq(seq uint64) (*view, *refusal) {
	if seq > v.head.Seq {
		return nil, newRefusal(api.CodeFutureCursor, "seq %d is beyond the end of the journal, which is %d", seq, v.head.Seq)
	}
	if seq == 0 {
		return v, nil
	}
	return v.withSeq(seq), nil
}

// getNode returns the last revision of fileID, which may be a deletion, or nil if there is none.
func (v *view) getNode(fileID uint64) *node {
	current := getRecord[node](v.state, newKey(prefixNode, v.namespace, fileID))
	if current == nil || current.Revision <= v.seq {
		return current
	}
	lower, upper := newKey(prefixOldNode, v.namespace, fileID), newKey(prefixOldNode, v.namespace, fileID, v.seq+1)
	for _, old := range decodeRecords[node](v.state.ScanReverse(lower, upper)) {
		if current.IsPurged {
			maskRevision(old)
		}
		return old
	}
	return nil
}

// findByID returns nil unless fileID and all of its ancestors exist.
func (v *view) findByID(fileID uint64) *entry {
	if fileID == rootID {
		return rootEntry
	}
	found := v.getNode(fileID)
	if found == nil || found.IsDeleted {
		return nil
	}
	parent := v.findAncestor(found.ParentId)
	if parent == nil || parent.Incarnation != found.ParentIncarnation {
		return nil
	}
	return &entry{node: found, parent: parent}
}

// findByPath resolves a non-empty path from directory. It returns nil if that
// is nil or nothing is at path. It never follows symlinks.
func (v *view) findByPath(directory *entry, path string) *entry {
	found := directory
	for name := range strings.SplitSeq(path, "/") {
		if found == nil {
			break
		}
		found = v.findChild(found, name)
	}
	return found
}

func (v *view) findChild(directory *entry, name string) *entry {
	if !directory.isDirectory() {
		return nil
	}
	link := v.findLink(directory.node, api.FoldName(name))
	if link == nil {
		return nil
	}
	return v.getChild(directory, link.FileId)
}

// getChild returns the node that a link of directory names. It is nil only after a storage error.
func (v *view) getChild(directory *entry, fileID uint64) *entry {
	child := v.getNode(fileID)
	if child == nil {
		return nil
	}
	return &entry{node: child, parent: directory}
}

func (v *view) findLink(directory *node, foldedName string) *journalpb.Link {
	link := getRecord[journalpb.Link](v.state, newLinkKey(prefixLink, v.namespace, directory, foldedName))
	if link != nil && link.StartSeq <= v.seq {
		return link
	}
	if !v.hasLaterChanges(directory) {
		return nil
	}
	// The intervals of one name are disjoint, so only the first that ends after v.seq can contain it.
	prefix := newOldLinkPrefix(v.namespace, directory, foldedName)
	for _, old := range decodeRecords[journalpb.Link](v.state.Scan(appendInteger(prefix, v.seq+1), kv.PrefixEnd(prefix))) {
		if old.StartSeq <= v.seq {
			return old
		}
		break
	}
	return nil
}

// hasLaterChanges reports whether anything beneath the directory may have changed after v.seq.
func (v *view) hasLaterChanges(directory *node) bool {
	return v.seq < v.head.Seq && v.seq < v.getSubtreeSeq(directory)
}

// getSubtreeSeq returns the seq of the last change beneath a directory, whatever v.seq is.
func (v *view) getSubtreeSeq(directory *node) uint64 {
	if directory.FileId == rootID {
		return v.head.Seq
	}
	value, _ := v.state.Get(newSubtreeSeqKey(v.namespace, directory))
	_, seq := cutLastInteger(value)
	return seq
}

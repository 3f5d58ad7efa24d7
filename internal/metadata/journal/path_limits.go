package journal

import (
	"encoding/binary"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A directory move rewrites one node, but must not take any descendant beyond the path limits. Each
// directory therefore stores an upper bound on the paths beneath it. Creations and moves raise the bounds
// of the ancestors. Only a move for which a bound does not suffice reads the subtree, which lowers the bound.

// maxMeasuredEntries bounds the entries that one commit reads to lower subtree bounds.
const maxMeasuredEntries = 1 << 14

// pathLength measures a relative path. Each name counts with a preceding slash, so lengths add.
type pathLength struct{ depth, bytes int }

var maxPathLength = pathLength{depth: api.MaxPathDepth, bytes: api.MaxPathBytes + 1}

func (l pathLength) addName(name string) pathLength {
	return pathLength{l.depth + 1, l.bytes + 1 + len(name)}
}

func (l pathLength) subtractLength(other pathLength) pathLength {
	return pathLength{l.depth - other.depth, l.bytes - other.bytes}
}

func (l pathLength) exceedsLimit(limit pathLength) bool {
	return l.depth > limit.depth || l.bytes > limit.bytes
}

func (e *entry) getPathLength() (length pathLength) {
	for ; e.parent != nil; e = e.parent {
		length = length.addName(e.Name)
	}
	return length
}

// subtreeBound is at least the length of every path from a directory to its descendants.
type subtreeBound struct {
	pathLength
	// isPartial is set if the bound omits descendants of format version 1, which stored no bounds.
	isPartial bool
}

// includeChild returns b raised to cover the child with name and its subtree.
func (b subtreeBound) includeChild(name string, child subtreeBound) subtreeBound {
	length := child.addName(name)
	return subtreeBound{pathLength{max(b.depth, length.depth), max(b.bytes, length.bytes)}, b.isPartial || child.isPartial}
}

func (t *transaction) getSubtreeBound(root *node) subtreeBound {
	if root.Kind != kindDirectory {
		return subtreeBound{}
	}
	value, found := t.state.Get(newKey(prefixSubtreeBound, t.namespace, root.FileId, root.Incarnation))
	if !found {
		return subtreeBound{isPartial: true}
	}
	return subtreeBound{pathLength{int(binary.BigEndian.Uint32(value)), int(binary.BigEndian.Uint32(value[4:]))}, value[8] != 0}
}

func (t *transaction) storeSubtreeBound(directory *node, bound subtreeBound) {
	value := make([]byte, 9)
	binary.BigEndian.PutUint32(value, uint32(bound.depth))
	binary.BigEndian.PutUint32(value[4:], uint32(bound.bytes))
	if bound.isPartial {
		value[8] = 1
	}
	t.buffer.setValue(newKey(prefixSubtreeBound, t.namespace, directory.FileId, directory.Incarnation), value)
}

// updateSubtreeBounds makes the bounds of the ancestors cover target after a change with op.
func (t *transaction) updateSubtreeBounds(target *entry, op api.ChangeOp) {
	if t.isVersion1 || op != api.ChangeCreate && op != api.ChangeMkdir && op != api.ChangeMove {
		return
	}
	if op == api.ChangeMkdir {
		t.storeSubtreeBound(target.node, subtreeBound{})
	}
	if t.isCreatingParents {
		return // The entry for which the parents are created raises all their bounds in one pass.
	}
	for bound := t.getSubtreeBound(target.node); target.parent != rootEntry; target = target.parent {
		stored := t.getSubtreeBound(target.parent.node)
		if bound = stored.includeChild(target.Name, bound); bound == stored {
			return
		}
		t.storeSubtreeBound(target.parent.node, bound)
	}
}

// checkDescendantPaths refuses to give directory a path of newLength if that takes a descendant beyond the
// limits. A subtree that format version 1 let grow beyond them can still move to a path that is no longer.
func (t *transaction) checkDescendantPaths(directory *entry, newLength pathLength) *refusal {
	if t.isVersion1 || !directory.isDirectory() || !newLength.exceedsLimit(directory.getPathLength()) {
		return nil
	}
	if limit := maxPathLength.subtractLength(newLength); t.measureSubtree(directory.node, limit).exceedsLimit(limit) {
		return newRefusal(api.CodeInvalidPath, "after this move of %.300q, a path beneath it could exceed the limit of %d bytes or %d components",
			directory.getPath(), api.MaxPathBytes, api.MaxPathDepth)
	}
	return nil
}

// measureSubtree returns the bound of root. It first recomputes a bound that is partial or exceeds limit.
// limit shrinks at each level, which bounds the recursion.
func (t *transaction) measureSubtree(root *node, limit pathLength) subtreeBound {
	stored := t.getSubtreeBound(root)
	if !stored.isPartial && !stored.exceedsLimit(limit) || (pathLength{}).exceedsLimit(limit) {
		return stored
	}
	var measured subtreeBound
	children, isComplete := t.listCurrentChildren(root)
	for _, child := range children {
		childBound := t.measureSubtree(child, limit.subtractLength(pathLength{}.addName(child.Name)))
		measured, stored = measured.includeChild(child.Name, childBound), stored.includeChild(child.Name, childBound)
		if measured.exceedsLimit(limit) {
			return measured
		}
	}
	if !isComplete {
		measured = stored
	}
	t.storeSubtreeBound(root, measured)
	return measured
}

// listCurrentChildren includes the effects of this transaction, which scans do not observe.
// isComplete is false if the commit has reached maxMeasuredEntries.
func (t *transaction) listCurrentChildren(directory *node) (children []*node, isComplete bool) {
	if t.changedIDsByParent == nil {
		t.changedIDsByParent = map[uint64][]uint64{}
	}
	for ; t.indexedChangeCount < len(t.changes); t.indexedChangeCount++ {
		change := t.changes[t.indexedChangeCount]
		t.changedIDsByParent[change.ParentId] = append(t.changedIDsByParent[change.ParentId], change.FileId)
	}
	addCandidate := func(fileID uint64) bool {
		if t.measuredEntryCount++; t.measuredEntryCount > maxMeasuredEntries {
			return false
		}
		if child := t.getNode(fileID); child != nil && !child.IsDeleted && child.ParentId == directory.FileId && child.ParentIncarnation == directory.Incarnation {
			children = append(children, child)
		}
		return true
	}
	for _, fileID := range t.changedIDsByParent[directory.FileId] {
		if !addCandidate(fileID) {
			return children, false
		}
	}
	if t.measuredEntryCount > maxMeasuredEntries {
		return children, false
	}
	for _, value := range scanPrefix(t.state, newLinkKey(prefixLink, t.namespace, directory, "")) {
		if !addCandidate(decodeRecord[journalpb.Link](value).FileId) {
			return children, false
		}
	}
	return children, true
}

package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A directory move rewrites one node, but must not take any descendant beyond the path limits.
// childCounts gives the longest path beneath a directory, except for entries of format version 1, which a move reads.

// maxMeasuredEntries bounds the entries of format version 1 that one commit reads.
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

// subtreeBound is the greatest depth and length among the paths from a directory to its descendants.
type subtreeBound struct {
	pathLength
	// isPartial is set if the bound omits descendants of format version 1, which stored no bounds.
	isPartial bool
}

func (b subtreeBound) prependName(name string) subtreeBound {
	return subtreeBound{b.addName(name), b.isPartial}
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

// measureSubtree returns the longest path beneath root, or the first that exceeds limit.
// limit shrinks at each level, which bounds the recursion.
func (t *transaction) measureSubtree(root *node, limit pathLength) pathLength {
	if root.Kind != kindDirectory {
		return pathLength{}
	}
	counts, _ := t.getChildCounts(root)
	bound := counts.getBound()
	if !bound.isPartial {
		return bound.pathLength
	}
	for _, fileID := range t.listChildCandidates(root) {
		if t.measuredEntryCount++; t.measuredEntryCount > maxMeasuredEntries || bound.exceedsLimit(limit) {
			break
		}
		if child := t.getNode(fileID); child != nil && !child.IsDeleted && child.ParentId == root.FileId && child.ParentIncarnation == root.Incarnation {
			length := t.measureSubtree(child, limit.subtractLength(pathLength{}.addName(child.Name))).addName(child.Name)
			bound.depth, bound.bytes = max(bound.depth, length.depth), max(bound.bytes, length.bytes)
		}
	}
	return bound.pathLength
}

// listChildCandidates returns the file IDs that directory held before this commit, and those that the commit has changed in it.
// A commit scans a directory once, because the cost of stepping over tombstones cannot be counted.
func (t *transaction) listChildCandidates(directory *node) []uint64 {
	if t.candidateIDsByParent == nil {
		t.candidateIDsByParent, t.isDirectoryScanned = map[uint64][]uint64{}, map[uint64]bool{}
	}
	for ; t.indexedChangeCount < len(t.changes); t.indexedChangeCount++ {
		change := t.changes[t.indexedChangeCount]
		t.candidateIDsByParent[change.ParentId] = append(t.candidateIDsByParent[change.ParentId], change.FileId)
	}
	fileIDs := t.candidateIDsByParent[directory.FileId]
	if !t.isDirectoryScanned[directory.FileId] && t.scannedLinkCount < maxMeasuredEntries {
		for _, value := range scanPrefix(t.state, newLinkKey(prefixLink, t.namespace, directory, "")) {
			fileIDs = append(fileIDs, decodeRecord[journalpb.Link](value).FileId)
			if t.scannedLinkCount++; t.scannedLinkCount == maxMeasuredEntries {
				break
			}
		}
		t.candidateIDsByParent[directory.FileId], t.isDirectoryScanned[directory.FileId] = fileIDs, true
	}
	return fileIDs
}

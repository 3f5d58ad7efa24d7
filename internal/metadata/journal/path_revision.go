package journal

import (
	"slices"
	"strings"
)

// A revision identifies a state of one file ID, but a path and a revision do not: entries of
// one commit share a revision, and moving a directory changes the paths of its descendants
// without changing their revisions. An operation by path therefore states a path revision.
//
// Invariant: a base that was valid for one entry at a path is never valid for another entry
// at that path. journal/path-revisions.md has the proof.

// maxFormerLinks bounds the superseded links that one path revision examines.
const maxFormerLinks = 64

// getPathSeq returns the last revision of e and of its ancestors beneath startID.
// The path from startID has named e without interruption since that seq.
func (e *entry) getPathSeq(startID uint64) (seq uint64) {
	for ; e != nil && e.FileId != startID; e = e.parent {
		seq = max(seq, e.Revision)
	}
	return seq
}

// getPathRevision returns the base revision for an operation that names target by its path from
// startID, or from the root if that is not an ancestor. It is the revision of target, unless that
// base may have been valid for another entry at the path. It is then the result of getPathSeq.
func (v *view) getPathRevision(target *entry, startID uint64) uint64 {
	pathSeq := target.getPathSeq(startID)
	if pathSeq <= target.Revision {
		return target.Revision
	}
	parents := v.findFormerParents(target.parent, startID, seqRange{start: target.Revision, end: pathSeq})
	if parents.remainingFormerLinks < 0 {
		return pathSeq
	}
	search := occupantSearch{view: v, remainingFormerLinks: parents.remainingFormerLinks, yield: func(other *entry) (isDistinguishable bool) {
		if other.FileId == target.FileId {
			return true
		}
		// A directory accepts a range of bases.
		return !target.isDirectory() && !other.isDirectory() &&
			v.withSeq(target.Revision).findByID(other.FileId).getPathSeq(startID) != target.Revision
	}}
	for index, parent := range parents.nodes {
		if isComplete := search.visitDirectory(parent, target.Name, parents.intervals[index]); !isComplete {
			return pathSeq
		}
	}
	return target.Revision
}

// formerParents lists the nodes that have had the path from startID to directoryID during window.
type formerParents struct {
	directoryID, startID uint64
	window               seqRange
	nodes                []*node
	intervals            []seqRange
	// remainingFormerLinks is negative if the list is incomplete.
	remainingFormerLinks int
}

// findFormerParents reuses its last result, which serves consecutive operations in one directory.
func (v *view) findFormerParents(directory *entry, startID uint64, window seqRange) *formerParents {
	if last := v.state.lastParents; last != nil && last.directoryID == directory.FileId && last.startID == startID && last.window == window {
		return last
	}
	parents := &formerParents{directoryID: directory.FileId, startID: startID, window: window}
	search := occupantSearch{view: v, remainingFormerLinks: maxFormerLinks, interval: window}
	search.yield = func(parent *entry) bool {
		parents.nodes, parents.intervals = append(parents.nodes, parent.node), append(parents.intervals, search.interval)
		return true
	}
	var names []string
	for ; directory.FileId != startID && directory.parent != nil; directory = directory.parent {
		names = append(names, directory.Name)
	}
	if slices.Reverse(names); len(names) == 0 {
		search.yield(directory)
	} else {
		search.visitDirectory(directory.node, strings.Join(names, "/"), window)
	}
	parents.remainingFormerLinks, v.state.lastParents = search.remainingFormerLinks, parents
	return parents
}

// getRequiredBase returns the revision, or for a step by path the path revision, that target
// had before this commit. It is 0 if target did not exist.
func (t *transaction) getRequiredBase(step *operation, target *entry) uint64 {
	if step.FileId != 0 {
		return t.getPreviousRevision(target)
	}
	if target.Revision != t.getNextSeq() && target.getPathSeq(step.ParentId) == target.Revision {
		return target.Revision
	}
	committed := t.getCommittedView()
	switch previous := committed.findByID(target.FileId); {
	case previous == nil:
		return 0
	case !t.isVersion1 && committed.isStartUndeletedSince(previous, step.ParentId):
		return previous.getPathSeq(step.ParentId)
	default:
		return committed.getPathRevision(previous, step.ParentId)
	}
}

// isStartUndeletedSince reports whether the ancestor of target with startID was undeleted after the revision
// of target. getPathRevision searches only the current incarnation, and would miss the occupants of earlier ones.
func (v *view) isStartUndeletedSince(target *entry, startID uint64) bool {
	for start := target.parent; start != nil; start = start.parent {
		if start.FileId == startID {
			return start.Incarnation > 0 && start.Incarnation != v.withSeq(target.Revision).getNode(startID).GetIncarnation()
		}
	}
	return false
}

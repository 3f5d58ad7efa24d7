package journal

import (
	"cmp"
	"iter"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// A deleted directory stands for its descendants in the listing of deleted entries. Once it is undeleted, the
// children that are still deleted take its position. Its prefixDeletion key then has a formerChildren value.

// maxExtraSkippedChildren bounds the children that one commit skips in a directory, beyond those that it undeletes.
const maxExtraSkippedChildren = 64

// formerChildren names the children of an earlier incarnation of a directory. All before firstName are undeleted.
type formerChildren struct {
	directory *node // Only FileId and Incarnation are used.
	firstName string
}

func decodeFormerChildren(directoryID uint64, value []byte) formerChildren {
	firstName, incarnation := cutLastInteger(value)
	return formerChildren{&node{FileId: directoryID, Incarnation: incarnation}, string(firstName)}
}

// scanFormerChildren yields each folded name with its node, which is nil unless it is still deleted with the directory.
func (v *view) scanFormerChildren(children formerChildren) iter.Seq2[string, *node] {
	return func(yield func(string, *node) bool) {
		directory := children.directory
		prefix := newLinkKey(prefixLink, v.namespace, directory, "")
		for key, link := range decodeRecords[journalpb.Link](v.state.Scan(newLinkKey(prefixLink, v.namespace, directory, children.firstName), kv.PrefixEnd(prefix))) {
			foldedName, child := string(key[len(prefix):]), v.getNode(link.FileId)
			if child.GetParentId() != directory.FileId || child.ParentIncarnation != directory.Incarnation || child.IsDeleted {
				child = nil
			}
			if !yield(foldedName, child) {
				return
			}
		}
	}
}

// indexFormerChildren updates the keys of the directories that the commit has undeleted, and of the former parents of all such entries.
func (t *transaction) indexFormerChildren() *refusal {
	type incarnation struct{ directoryID, number uint64 }
	var incarnations []incarnation
	undeletedCounts := map[incarnation]int{}
	addIncarnation := func(added incarnation, undeletedCount int) {
		if _, isKnown := undeletedCounts[added]; !isKnown {
			incarnations = append(incarnations, added)
		}
		undeletedCounts[added] += undeletedCount
	}
	committed, revisions := t.getCommittedView(), map[incarnation]*node{}
	for _, fileID := range t.undeletedIDs {
		previous := committed.getNode(fileID)
		if previous == nil {
			continue
		}
		if own := (incarnation{fileID, previous.Incarnation}); previous.Kind == kindDirectory {
			addIncarnation(own, 0)
			revisions[own] = previous
		}
		if parent := (incarnation{previous.ParentId, previous.ParentIncarnation}); !previous.IsDeleted {
			addIncarnation(parent, 1)
			revisions[parent] = cmp.Or(revisions[parent], previous)
		}
	}
	for _, former := range incarnations {
		if t.getNode(former.directoryID).GetIncarnation() > former.number {
			t.updateFormerChildren(&node{FileId: former.directoryID, Incarnation: former.number}, revisions[former], undeletedCounts[former])
		}
		if reason := t.checkCommitLimits(); reason != nil {
			return reason
		}
	}
	return nil
}

// updateFormerChildren advances or removes the key of directory, a former incarnation that ended together with revision.
func (t *transaction) updateFormerChildren(directory, revision *node, undeletedCount int) {
	committed, children := t.getCommittedView(), formerChildren{directory: directory}
	findKey := func() []byte {
		return newKey(prefixDeletion, t.namespace, cmp.Or(committed.findDeletionSeq(revision), t.getNextSeq()), directory.FileId)
	}
	var key []byte
	if committed.getNode(directory.FileId).GetIncarnation() > directory.Incarnation {
		key = findKey()
		value, _ := t.state.Get(key)
		if len(value) == 0 {
			return
		}
		children = decodeFormerChildren(directory.FileId, value)
		t.buffer.deleteKey(key)
	}
	remainingCount := undeletedCount + maxExtraSkippedChildren
	for foldedName, child := range t.scanFormerChildren(children) {
		if remainingCount--; child != nil || remainingCount < 0 {
			if key == nil {
				key = findKey()
			}
			t.buffer.setValue(key, appendInteger([]byte(foldedName), directory.Incarnation))
			return
		}
	}
}

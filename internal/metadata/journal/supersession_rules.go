package journal

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// supersessionRules decides which versions of one namespace may be purged.
type supersessionRules struct {
	*view
	beforeUnixNano int64
	// isVersion4 is set for a command of format version 4, which accepts any successor and protects only the two entries of a conflict.
	isVersion4 bool
	// isInConflict has both entries of each open conflict.
	isInConflict map[uint64]bool
	// isMarkedSave has the file ID and the revision of the save of each open mark.
	isMarkedSave map[[2]uint64]bool
	// markedSeqs holds, in ascending order, the seq from which each open mark would restore its document.
	// A document may have several files, so all versions of such a seq are kept.
	markedSeqs []uint64
}

func (v *view) newSupersessionRules(beforeUnixNano int64) *supersessionRules {
	return &supersessionRules{view: v, beforeUnixNano: beforeUnixNano, isInConflict: map[uint64]bool{}, isMarkedSave: map[[2]uint64]bool{}}
}

// loadConflicts reads the open conflicts and marks. It passes the key of each conflict copy beneath a
// deleted directory to visitDeletedCopy, and returns at once, with incomplete rules, if that returns false.
func (r *supersessionRules) loadConflicts(visitDeletedCopy func(key []byte) bool) *refusal {
	v, openCount := r.view, 0
	for key := range scanPrefix(v.state, newKey(prefixConflict, v.namespace)) {
		_, fileID := cutLastInteger(key)
		if conflictCopy := v.findByID(fileID); conflictCopy != nil {
			r.isInConflict[fileID], r.isInConflict[conflictCopy.ConflictOf] = true, true
			if openCount++; openCount > maxOpenConflictCount {
				return v.newConflictLimitRefusal()
			}
		} else if !visitDeletedCopy(key) {
			return nil
		}
	}
	if v.exceedsConflictLimit(openCount, prefixMark) {
		return v.newConflictLimitRefusal()
	}
	for key, mark := range decodeRecords[journalpb.Mark](scanPrefix(v.state, newKey(prefixMark, v.namespace))) {
		remainder, revision := cutLastInteger(key)
		_, fileID := cutLastInteger(remainder)
		if superseded := v.withSeq(revision).getNode(fileID); superseded != nil {
			r.markedSeqs = append(r.markedSeqs, v.findLastCurrentSeq(superseded, mark.Revision))
		}
		r.isMarkedSave[[2]uint64{mark.FileId, mark.Revision}] = true
	}
	slices.Sort(r.markedSeqs)
	return nil
}

// exceedsConflictLimit reports whether count and the namespace's keys with prefixes are more than maxOpenConflictCount.
func (v *view) exceedsConflictLimit(count int, prefixes ...byte) bool {
	for _, prefix := range prefixes {
		for range scanPrefix(v.state, newKey(prefix, v.namespace)) {
			if count++; count > maxOpenConflictCount {
				return true
			}
		}
	}
	return false
}

func (v *view) newConflictLimitRefusal() *refusal {
	return newRefusal(api.CodeInvalidState,
		"namespace %s has more than %d open conflicts and marks; resolve them before a purge of superseded versions", api.NamespaceID(v.namespace), maxOpenConflictCount)
}

func skipDeletedCopy([]byte) bool { return true }

// loadSupersessionRules sets HasMore if the command has reached its bound with the removal of the keys of deleted conflict copies.
func (t *transaction) loadSupersessionRules(beforeUnixNano int64) (*supersessionRules, *refusal) {
	rules := t.newSupersessionRules(beforeUnixNano)
	if t.shard.FormatVersion < 5 {
		if rules.isVersion4 = true; t.exceedsConflictLimit(0, prefixConflict, prefixMark) {
			return nil, t.newConflictLimitRefusal()
		}
		return rules, rules.loadConflicts(skipDeletedCopy)
	}
	if isReplay := t.command.User == ""; isReplay {
		return rules, nil // The versions are purged already, whatever conflicts the new history has reopened.
	}
	return rules, rules.loadConflicts(func(key []byte) bool {
		t.buffer.deleteKey(key) // The copy returns only with a new revision, which stores the key again.
		t.result.HasMore = len(t.buffer.writes) >= maxSupersededWrites
		return !t.result.HasMore
	})
}

func startsVersion(revision *node) bool {
	return revision.HoldsReferences || revision.HasReleasedReferences
}

// isSuccessor is false for a version that no seq shows, because its commit also deleted the file or an ancestor.
func (r *supersessionRules) isSuccessor(revision *node) bool {
	return startsVersion(revision) && (r.isVersion4 || r.withSeq(revision.Revision).findByID(revision.FileId) != nil)
}

// belongsToConflict reports whether revision is beneath an entry of an open conflict, as the member of a package
// is, or is the log of such a database. It considers the ancestors of its own seq, and the current ones.
func (r *supersessionRules) belongsToConflict(revision *node) bool {
	if r.isVersion4 || len(r.isInConflict) == 0 {
		return false
	}
	for _, past := range [...]*view{r.withSeq(revision.Revision), r.view} {
		located := past.locateNode(revision)
		for ancestor := located.parent; ancestor != nil; ancestor = ancestor.parent {
			if r.isInConflict[ancestor.FileId] {
				return true
			}
		}
		foldedName := api.FoldName(revision.Name)
		if primaryName := companions.GetPrimaryName(foldedName); primaryName != foldedName {
			if primary := past.findChild(located.parent, primaryName); primary != nil && r.isInConflict[primary.FileId] {
				return true
			}
		}
	}
	return false
}

// findLastVersion returns the first revision of the last version that a seq shows, or nil. last is the file's last revision, which may be a deletion.
func (r *supersessionRules) findLastVersion(last *node) *node {
	if r.isSuccessor(last) {
		return last
	}
	lower, upper := newKey(prefixOldNode, r.namespace, last.FileId), newKey(prefixOldNode, r.namespace, last.FileId, last.Revision+1)
	for _, earlier := range decodeRecords[node](r.state.ScanReverse(lower, upper)) {
		if r.isSuccessor(earlier) {
			return earlier
		}
	}
	return nil
}

func (r *supersessionRules) isLastVersionLost(last *node) bool {
	version := r.findLastVersion(last)
	return version != nil && r.hasLostBlock(version)
}

// hasLostBlock reports whether the shard lists a block of revision as lost.
func (v *view) hasLostBlock(revision *node) bool {
	for _, ref := range v.iterateBlocks(revision, 0) {
		if _, isLost := v.state.Get(newLostBlockKey(ref.Hash[:])); isLost {
			return true
		}
	}
	return false
}

// findPurgeableRevisions returns the unpurged revisions of the version that starts with first, oldest first, or nil if it must be kept.
func (r *supersessionRules) findPurgeableRevisions(first *node) []*node {
	if !first.GetHoldsReferences() || first.Size == 0 || first.TimeUnixNano > r.beforeUnixNano || r.isInConflict[first.FileId] {
		return nil
	}
	last := r.getNode(first.FileId)
	if last == nil || last.IsPurged {
		return nil
	}
	successor, revisions, isReplaced := last, []*node{first}, false
	lower, upper := newKey(prefixOldNode, r.namespace, first.FileId, first.Revision+1), newKey(prefixOldNode, r.namespace, first.FileId+1)
	for _, later := range decodeRecords[node](r.state.Scan(lower, upper)) {
		if r.isSuccessor(later) {
			successor = later
			break
		}
		if isReplaced = isReplaced || startsVersion(later); !isReplaced && !later.IsDeleted && !later.IsContentPurged {
			revisions = append(revisions, later)
		}
	}
	markIndex, _ := slices.BinarySearch(r.markedSeqs, first.Revision)
	isMarked := markIndex < len(r.markedSeqs) && r.markedSeqs[markIndex] < successor.Revision ||
		slices.ContainsFunc(revisions, func(revision *node) bool { return r.isMarkedSave[[2]uint64{revision.FileId, revision.Revision}] })
	if isMarked || r.belongsToConflict(first) || r.belongsToConflict(revisions[len(revisions)-1]) || r.belongsToConflict(last) {
		return nil
	}
	if successor == last && !r.isSuccessor(last) || successor.TimeUnixNano > r.beforeUnixNano {
		return nil
	}
	return revisions
}

package journal

import (
	"cmp"
	"iter"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/nameindex"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// lookupsPerMatch is the cost of one point lookup, in scanned records.
const lookupsPerMatch = 8

// searchNames runs one step of a search. Without a cache in v.state it reads every name.
func (v *view) searchNames(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	pattern, err := nameindex.ParsePattern(query.SearchText)
	if err != nil {
		return convertValidationError(err)
	}
	cache := v.state.nameCache
	if cache == nil {
		cache = nameindex.NewCache(0)
	}
	answer.NextEndFileId = cache.Search(v.getNameIndexKey(), nameSource{v, answer}, pattern, cmp.Or(query.EndFileId, nameindex.StartID), getLimit(query, api.MaxSearchLimit))
	return nil
}

// RefreshNameIndex is nameindex.Cache.Refresh for a namespace in snapshot, which may be stale.
// It returns zero values if the shard does not own the namespace.
func RefreshNameIndex(snapshot kv.Reader, namespace uint64, cache *nameindex.Cache, endID uint64) (nextEndID uint64, isLarge bool) {
	defer recoverDamage(func(damageError) {}) // The next search reports it.
	checked := newCheckedReader(snapshot)
	current := &view{state: &writeBuffer{Reader: checked}, namespace: namespace, seq: currentSeq}
	if checkOwner(checked.shard.SplitStatus, namespace) != nil || current.loadHead() != nil {
		return 0, false
	}
	return cache.Refresh(current.getNameIndexKey(), nameSource{view: current}, endID)
}

func (v *view) getNameIndexKey() nameindex.Key {
	history := getRecord[journalpb.History](v.state, newKey(prefixHistory))
	return nameindex.Key{HistoryID: strings.Clone(history.GetId()), Namespace: v.namespace}
}

// nameSource implements nameindex.Source.
type nameSource struct {
	*view
	answer *journalpb.Answer
}

func (s nameSource) GetSeq() uint64 { return s.head.Seq }

func (s nameSource) GetCost() int { return s.state.lookupCount }

func (s nameSource) Err() error { return s.state.Err() }

func (s nameSource) FindEndID(endID uint64) uint64 {
	for key := range s.state.ScanReverse(newKey(prefixNode, s.namespace), newKey(prefixNode, s.namespace, endID)) {
		_, fileID := cutLastInteger(key)
		return fileID + 1
	}
	return 0
}

// ScanNames omits the entries beneath a deleted directory. Each of them returns only through a change of its own; see invariant 3.
func (s nameSource) ScanNames(firstID, endID uint64) iter.Seq2[uint64, string] {
	return func(yield func(uint64, string) bool) {
		var current node
		var attributes journalpb.Attributes
		parents := map[uint64]*entry{}
		for _, value := range s.state.Scan(newKey(prefixNode, s.namespace, firstID), newKey(prefixNode, s.namespace, endID)) {
			current = node{Attributes: &attributes}
			decodeWithoutContentIDs(&current, value)
			if current.IsDeleted {
				continue
			}
			parent, isResolved := parents[current.ParentId]
			if !isResolved {
				parent = s.findAncestor(current.ParentId)
				parents[current.ParentId] = parent
				s.state.lookupCount += lookupsPerMatch
			}
			if parent != nil && parent.Incarnation == current.ParentIncarnation && !yield(current.FileId, current.Name) {
				return
			}
		}
	}
}

func (s nameSource) ScanAssignments(afterSeq uint64) iter.Seq2[uint64, []nameindex.Assignment] {
	return func(yield func(uint64, []nameindex.Assignment) bool) {
		var assignments []nameindex.Assignment
		for _, value := range s.state.Scan(newKey(prefixEntry, s.namespace, afterSeq+1), kv.PrefixEnd(newKey(prefixEntry, s.namespace))) {
			var journalEntry wire.JournalEntry
			decodeWithoutContentIDs(&journalEntry, value)
			s.state.lookupCount += len(journalEntry.Changes)
			assignments = assignments[:0]
			for _, change := range journalEntry.Changes {
				if op := api.ChangeOp(change.Op); op == api.ChangeCreate || op == api.ChangeMkdir || op == api.ChangeMove {
					assignments = append(assignments, nameindex.Assignment{FileID: change.FileId, Name: path.Base(change.Path)})
				}
			}
			if !yield(journalEntry.Seq, assignments) {
				return
			}
		}
	}
}

func (s nameSource) AddMatch(fileID uint64, pattern nameindex.Pattern) bool {
	s.state.lookupCount += lookupsPerMatch
	file := s.findByID(fileID)
	if file == nil || !pattern.MatchesName(file.Name) {
		return false
	}
	appendFileInfo(s.answer, file, "")
	return true
}

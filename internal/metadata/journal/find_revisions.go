package journal

import (
	"bytes"
	"encoding/base64"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// refsPerRecord is the number of blocks or pages that cost as much to examine as one revision.
const refsPerRecord = 16

// revisionSearch is one answer to FIND_REVISIONS. No index leads from a block to its revisions,
// so it scans the namespaces that reference the blocks, about maxExaminedRecordCount records at a time.
type revisionSearch struct {
	view
	isRequested map[block.Hash]bool
	// matchesByPage holds the requested blocks of each examined page, because the revisions of a file share most pages.
	matchesByPage map[block.Hash][]block.Hash
	examinedCount int
}

func findRevisions(state *writeBuffer, query *journalpb.Query, answer *journalpb.Answer) *refusal {
	// The token is the key of the next revision.
	startKey, err := base64.RawURLEncoding.DecodeString(query.PageToken)
	if err != nil {
		return newRefusal(api.CodeInvalidRequest, "page_token is not the next_page_token of a search for revisions")
	}
	search := revisionSearch{view: view{state: state}, isRequested: map[block.Hash]bool{}, matchesByPage: map[block.Hash][]block.Hash{}}
	isAffected := map[uint64]bool{}
	for _, hash := range journalpb.UnpackHashes(query.Hashes) {
		search.isRequested[hash] = true
		for key := range scanPrefix(state, newBlockReferencePrefix(hash)) {
			_, namespace := cutLastInteger(key)
			isAffected[namespace] = true
		}
	}
	namespaces := slices.Sorted(maps.Keys(isAffected))
	for _, recordType := range [...]byte{prefixNode, prefixOldNode} {
		for _, search.namespace = range namespaces {
			prefix := newKey(recordType, search.namespace)
			lower, upper := slices.MaxFunc([][]byte{prefix, startKey}, bytes.Compare), kv.PrefixEnd(prefix)
			if bytes.Compare(lower, upper) < 0 && search.loadHead() == nil && !search.scanRevisions(lower, upper, getLimit(query, maxReferenceLimit), answer) {
				return nil
			}
		}
	}
	return nil
}

// scanRevisions returns false once answer is full.
func (s *revisionSearch) scanRevisions(lower, upper []byte, limit int, answer *journalpb.Answer) bool {
	for key, revision := range decodeRecords[node](s.state.Scan(lower, upper)) {
		if s.examinedCount++; s.examinedCount > maxExaminedRecordCount {
			answer.NextPageToken = base64.RawURLEncoding.EncodeToString(key)
			return false
		}
		for _, hash := range s.findMatches(revision) {
			answer.BlockUses = append(answer.BlockUses, &journalpb.BlockUse{
				Namespace: s.namespace, NamespaceName: s.head.Name, FileId: revision.FileId, Revision: revision.Revision,
				Path: s.withSeq(revision.Revision).locateNode(revision).getPath(), Hash: hash[:],
			})
			if len(answer.BlockUses) == limit {
				return false
			}
		}
	}
	return true
}

// findMatches returns the distinct requested blocks of revision.
func (s *revisionSearch) findMatches(revision *node) []block.Hash {
	if revision.IsContentPurged {
		return nil
	}
	matches := s.filterBlocks(revision.Blocks)
	if isPaged(revision) {
		pageHashes := journalpb.UnpackHashes(s.getPagedContent(revision.ContentId).GetPageHashes())
		s.examinedCount += 1 + len(pageHashes)/refsPerRecord
		for _, pageHash := range pageHashes {
			if _, isExamined := s.matchesByPage[pageHash]; !isExamined {
				s.matchesByPage[pageHash] = s.filterBlocks(s.getPageBlocks(pageHash[:]))
			}
			matches = append(matches, s.matchesByPage[pageHash]...)
		}
	}
	slices.SortFunc(matches, func(a, b block.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(matches)
}

func (s *revisionSearch) filterBlocks(packed []byte) (matches []block.Hash) {
	s.examinedCount += len(packed) / block.PackedRefSize / refsPerRecord
	for ref := range unpackRefs(packed) {
		if s.isRequested[ref.Hash] && !slices.Contains(matches, ref.Hash) {
			matches = append(matches, ref.Hash)
		}
	}
	return matches
}

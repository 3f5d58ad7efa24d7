package segment

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/storage/index"
)

// listCandidateRecords returns, in offset order, the records of a segment that the index refers to
// and possibly others. It normally reads only the summary.
func (s *Store) listCandidateRecords(file *segmentFile) ([]record, error) {
	if entries, err := readSummary(s.options.FS, s.files.getPath(file.id, summarySuffix)); err == nil {
		return slices.Collect(entries.iterateRecords(file.id)), nil
	}
	return s.findRecordsInIndex(file)
}

// listReferencedRecords returns, in offset order, the records of a sealed segment that the index refers to.
func (s *Store) listReferencedRecords(file *segmentFile) ([]record, error) {
	if s.index.GetSegment(file.id).BlockCount == 0 {
		return nil, nil
	}
	records, err := s.listCandidateRecords(file)
	records = slices.DeleteFunc(records, func(stored record) bool { return !s.visitRecord(stored, func(*index.Entry) {}) })
	if err == nil && int64(len(records)) < s.index.GetSegment(file.id).BlockCount {
		return s.findRecordsInIndex(file)
	}
	return records, err
}

// findRecordsInIndex scans the whole index, and replaces the summary so that this happens once.
func (s *Store) findRecordsInIndex(file *segmentFile) (records []record, err error) {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	isComplete := s.index.GetSegment(file.id).IsComplete
	err = s.scanAllEntries(func(listed *index.Entry) {
		if listed.SegmentID == file.id {
			records = append(records, getRecord(listed))
		}
	})
	slices.SortFunc(records, func(a, b record) int { return a.compare(b.location) })
	if err == nil && isComplete && len(records) > 0 && s.verifyIdentity(file) {
		s.saveSummary(file.id, summarize(records))
	}
	return records, err
}

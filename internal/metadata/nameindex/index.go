package nameindex

import (
	"iter"
	"sync"
)

// The cost of a step is counted in the records that it reads. maxStepCost keeps a step to tens of milliseconds.
const (
	maxStepCost         = 32 << 10
	scannedBytesPerCost = 1 << 10
)

// Source is a consistent snapshot of one namespace. Its errors are sticky, as those of a kv.Reader are.
type Source interface {
	// GetSeq returns the end of the journal.
	GetSeq() uint64
	// FindEndID returns 1 plus the highest assigned file ID below endID, or 0 if there is none.
	FindEndID(endID uint64) uint64
	// ScanNames yields the existing entries in [firstID, endID) in ascending order. A name is valid for one iteration.
	ScanNames(firstID, endID uint64) iter.Seq2[uint64, string]
	// ScanAssignments yields the seq of each journal entry after afterSeq, with the names that it assigned. They are valid for one iteration.
	ScanAssignments(afterSeq uint64) iter.Seq2[uint64, []Assignment]
	// AddMatch adds the entry with fileID to the result if it exists and its name matches pattern, and reports whether it did.
	AddMatch(fileID uint64, pattern Pattern) bool
	// GetCost returns the number of records read so far.
	GetCost() int
	Err() error
}

// Assignment is the creation, undeletion or move of an entry.
type Assignment struct {
	FileID uint64
	Name   string
}

// index holds the cached segments of one namespace.
//
// Invariant: each segment has the name of every entry in its range that exists at seq.
type index struct {
	// mutex is held during a step.
	mutex sync.Mutex
	seq   uint64
	// segments is keyed by the first file ID.
	segments  map[uint64]*segment
	sizeBytes int64
}

// step is one call of Cache.Search or Cache.Refresh.
type step struct {
	*index
	source Source
	// capacityBytes bounds index.sizeBytes. Further segments are read for each search.
	capacityBytes int64
	scannedBytes  int
	buffer        []byte
}

func (s *step) hasBudget() bool {
	return s.source.GetCost()+s.scannedBytes/scannedBytesPerCost < maxStepCost && s.source.Err() == nil
}

// applyJournal reports whether the index has reached the seq of the snapshot.
func (s *step) applyJournal() bool {
	headSeq := s.source.GetSeq()
	if s.seq >= headSeq {
		return true
	}
	if isRebuildCheaper := headSeq-s.seq > uint64(len(s.segments))*segmentLength; isRebuildCheaper {
		s.seq, s.segments, s.sizeBytes = headSeq, map[uint64]*segment{}, 0
		return true
	}
	for seq, assignments := range s.source.ScanAssignments(s.seq) {
		for _, assignment := range assignments {
			s.applyAssignment(assignment)
		}
		if s.seq = seq; !s.hasBudget() {
			break
		}
	}
	return s.seq == headSeq
}

func (s *step) applyAssignment(assignment Assignment) {
	firstID := getFirstID(assignment.FileID)
	if target := s.segments[firstID]; target != nil {
		s.sizeBytes += target.addName(int(assignment.FileID-firstID), assignment.Name)
		if len(target.addedNames) > maxAddedNames || s.sizeBytes > s.capacityBytes {
			s.removeSegment(firstID)
		}
	}
}

func (s *step) removeSegment(firstID uint64) {
	if removed := s.segments[firstID]; removed != nil {
		s.sizeBytes -= removed.sizeBytes
		delete(s.segments, firstID)
	}
}

// loadSegment does not cache what it reads from a snapshot that precedes s.seq, because the journal between them is already applied.
func (s *step) loadSegment(firstID uint64) *segment {
	if cached := s.segments[firstID]; cached != nil {
		return cached
	}
	created := readSegment(s.source, firstID, &s.buffer)
	if s.source.Err() == nil && s.source.GetSeq() == s.seq && s.sizeBytes+created.sizeBytes <= s.capacityBytes {
		s.segments[firstID], s.sizeBytes = created, s.sizeBytes+created.sizeBytes
	}
	return created
}

// findMatches returns the endID of the next step, or 0 after the last segment.
func (s *step) findMatches(pattern Pattern, endID uint64, limit int) uint64 {
	for endID > 0 && limit > 0 {
		firstID := getFirstID(endID - 1)
		current, staleCount := s.loadSegment(firstID), 0
		offsets, scannedBytes := current.findCandidates(pattern)
		s.scannedBytes += scannedBytes
		nextEndID := current.nextEndID
		for _, offset := range offsets {
			if fileID := firstID + uint64(offset); fileID >= endID {
				continue
			} else if !s.source.AddMatch(fileID, pattern) {
				staleCount++
			} else if limit--; limit == 0 {
				nextEndID = fileID
				break
			}
		}
		if staleCount > maxAddedNames {
			s.removeSegment(firstID)
		}
		if endID = nextEndID; !s.hasBudget() {
			break
		}
	}
	return endID
}

package store

import (
	"time"

	"github.com/tessera-drive/tessera/block"
)

// These methods serve a device's read cache, which shares its size with other files and chooses its own IDs.

// SetCapacity evicts the blocks with the oldest grants that exceed capacity bytes.
func (s *Store) SetCapacity(capacity int64) {
	s.capacity.Store(capacity)
	s.evictWhile(func(*entry) bool { return s.isOverLimitLocked() })
}

// FindBlock is RecordGrant for a caller that does not know the block's size.
func (s *Store) FindBlock(id block.Hash, now time.Time) (ref block.Ref, isStored bool) {
	s.mutex.Lock()
	if element := s.elements[id]; element != nil {
		ref = element.Value.(*entry).ref
	}
	s.mutex.Unlock()
	return ref, ref.Size > 0 && s.RecordGrant(ref, now)
}

// DiscardMatching deletes the blocks for whose ID isMatch returns true.
func (s *Store) DiscardMatching(isMatch func(id block.Hash) bool) {
	var matches []block.Hash
	s.mutex.Lock()
	for id := range s.elements {
		if isMatch(id) {
			matches = append(matches, id)
		}
	}
	s.mutex.Unlock()
	for _, id := range matches {
		s.Discard(block.Ref{Hash: id})
	}
}

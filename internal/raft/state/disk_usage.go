package state

import "github.com/tessera-drive/tessera/internal/raft/group"

// EstimateSize returns the approximate disk space of a group's keys, or 0 if it has no replica.
func (s *Store) EstimateSize(id group.ID) uint64 {
	view, applied, err := s.OpenView(id)
	if err != nil {
		return 0
	}
	defer view.Close()
	return s.engine.EstimateSize(encodeBounds(applied.Keyspace, nil, nil))
}

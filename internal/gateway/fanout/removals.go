package fanout

import (
	"sync"

	"github.com/tessera-drive/tessera/api"
)

// membershipOrder orders the removals that a feed reports against the access checks of one stream, by
// their feed positions. A feed can deliver a removal after a check that saw the user added again.
type membershipOrder struct {
	sync.Mutex
	// positions has one element for each subscription.
	positions []membershipPositions
}

type membershipPositions struct {
	namespace      api.NamespaceID
	isChecked      bool
	check, removal uint64
}

// recordAccessCheck records that the user of subscription index was a member at feedPosition.
func (s *Stream) recordAccessCheck(index int, feedPosition uint64) {
	s.memberships.Lock()
	defer s.memberships.Unlock()
	positions := &s.memberships.positions[index]
	positions.isChecked, positions.check = true, feedPosition
	s.closeIfRemoved(positions)
}

func (s *Stream) recordRemoval(namespace api.NamespaceID, feedPosition uint64) {
	s.memberships.Lock()
	defer s.memberships.Unlock()
	for index := range s.memberships.positions {
		if positions := &s.memberships.positions[index]; positions.namespace == namespace {
			positions.removal = max(positions.removal, feedPosition)
			s.closeIfRemoved(positions)
		}
	}
}

// closeIfRemoved can wait for the check, because the stream starts only after it.
func (s *Stream) closeIfRemoved(positions *membershipPositions) {
	switch {
	case !positions.isChecked || positions.removal <= positions.check:
	case len(s.listGroups()) > 0: // The user may have another membership, which only a new check shows.
		s.Close(ErrAccessChanged)
	default:
		s.Close(newAccessRemovedProblem(positions.namespace))
	}
}

// listGroups returns the current groups of the stream's user.
func (s *Stream) listGroups() (groupIDs []uint64) {
	if getGroups := s.hub.config.GetGroups; getGroups != nil {
		groupIDs, _ = getGroups(s.identity.User)
	}
	return groupIDs
}

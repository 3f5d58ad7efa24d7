package statemachine

import "github.com/tessera-drive/tessera/internal/cluster/control/controlpb"

func (s *State) SelectMapDelta(baseVersion uint64) *controlpb.MapDelta {
	return s.selectMapDelta(baseVersion)
}

package server

import (
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func (s *server) listAddresses(role node.Role) []string {
	return s.controlClient.Map().ListAddresses(string(role))
}

// reportSlowNodes leaves the alarms to the control leader, which most callers reach.
func (s *server) reportSlowNodes(stats *control.NodeStats) {
	if !s.isControlLeader() {
		return
	}
	for _, verdict := range s.host.ListSlowNodes() {
		if verdict.IsPersistent {
			if stats.SlowNodes == nil {
				stats.SlowNodes = map[string]string{}
			}
			stats.SlowNodes[verdict.Address] = verdict.Evidence
		}
	}
}

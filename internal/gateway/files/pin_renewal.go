package files

import (
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

const (
	// maxPinAge is the duration of a round above which its first pins are too old for an acknowledgement.
	maxPinAge = 3 * time.Second
	// maxPinRenewals is reached only if storage nodes keep failing during one save.
	maxPinRenewals = 4
)

// pinSnapshot is the state of the cluster at the start of a round of pins.
type pinSnapshot struct {
	startTime time.Time
	nodes     map[string]*clustermap.Node
}

func (s *Service) newPinSnapshot() pinSnapshot { return pinSnapshot{time.Now(), s.control.Map().Nodes} }

// hasLostStorageNode reports whether a storage node that was up in p has since failed or lost its disk.
func (p pinSnapshot) hasLostStorageNode(current *clustermap.Map) bool {
	for nodeID, previous := range p.nodes {
		if previous.Role == clustermap.RoleStorage && previous.IsUp() && (!current.IsUp(nodeID) || current.Nodes[nodeID].DiskID != previous.DiskID) {
			return true
		}
	}
	return false
}

// renewPins calls renew if the round that began at pinned was slow, as one that verifies or copies many blocks is.
// The renewal for a huge file is slow too, so it is repeated only after a known failure.
func (s *Service) renewPins(pinned pinSnapshot, renew func() error) error {
	for count := 0; time.Since(pinned.startTime) > maxPinAge && (count == 0 || pinned.hasLostStorageNode(s.control.Map())); count++ {
		if count == maxPinRenewals {
			return api.NewProblem(api.CodeUnavailable, "storage nodes failed during each of %d rounds of pins; retry later", count)
		}
		pinned = s.newPinSnapshot()
		if err := renew(); err != nil {
			return err
		}
	}
	return nil
}

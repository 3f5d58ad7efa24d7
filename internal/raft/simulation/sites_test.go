package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/group"
)

// nodeSites gives the first voters, A to E, two, two and one in a site. F is the spare, and G and H share sites with two voters.
var nodeSites = map[string]string{"A": "x", "B": "x", "C": "y", "D": "y", "E": "z", "F": "z", "G": "x", "H": "y"}

func (s *simulation) placeInSites(nodeIDs string) {
	placement := group.Placement{Sites: nodeSites}
	for _, member := range s.nodes {
		if strings.Contains(nodeIDs, member.NodeID) {
			placement.Nodes = append(placement.Nodes, member.Peer)
		} else if member.index == nodeF {
			placement.Spares = append(placement.Spares, member.Peer)
		}
	}
	s.setPlacement(0, placement)
}

// runUntilMembershipChanges returns false if the group has reached its placement instead.
func (s *simulation) runUntilMembershipChanges(t *testing.T) bool {
	listVoters := func() (nodeIDs []string) {
		if leader := s.findLeader(0); leader != nil {
			for _, member := range leader.statuses[0].Members {
				if member.IsVoter {
					nodeIDs = append(nodeIDs, member.NodeID)
				}
			}
		}
		return nodeIDs
	}
	for previous, deadline := listVoters(), s.now+time.Minute; !s.isConverged(); s.runFor(100 * time.Microsecond) {
		require.Less(t, s.now, deadline, "the voters stay %v", previous)
		if current := listVoters(); current != nil && !slices.Equal(current, previous) {
			return true
		}
	}
	return false
}

func TestGroupCommitsAfterTheLossOfASiteAtEachStepOfAVoterMove(t *testing.T) {
	configuration := options{nodeCount: len(nodeSites), voterCount: 5, groupCount: 1, checkpointBytes: 1 << 20, networkDelay: time.Millisecond, diskDelay: time.Millisecond}
	for _, target := range []string{"BCDEG", "BDEGH", "BCEFG", "ABDEF"} {
		for _, lostSite := range []string{"x", "y", "z"} {
			for stepCount, isMoving := 1, true; isMoving; stepCount++ {
				_, err := simulate(uint64(stepCount), configuration, func(s *simulation) {
					s.placeInSites(target)
					for range stepCount {
						isMoving = s.runUntilMembershipChanges(t)
					}
					for _, member := range s.nodes {
						if nodeSites[member.NodeID] == lostSite {
							s.crashNode(member, true)
						}
					}
					s.commitCommand(0)
				})
				require.NoError(t, err, "site %s is lost after %d steps toward %s", lostSite, stepCount, target)
			}
		}
	}
}

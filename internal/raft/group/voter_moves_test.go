package group

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func selectPeers(peers []Peer, mask uint) (selected []Peer) {
	for index, peer := range peers {
		if mask>>index&1 == 1 {
			selected = append(selected, peer)
		}
	}
	return selected
}

// The test executes each step as a leader does: it adds the new voter, plans again, and removes the surplus one.
func TestEveryMoveOfFiveVotersOverThreeSitesKeepsAMajorityWithoutAnySite(t *testing.T) {
	placement := Placement{Sites: map[string]string{}}
	var peers []Peer
	for index := range 9 {
		peers = append(peers, Peer{NodeID: fmt.Sprint(index)})
		placement.Sites[fmt.Sprint(index)] = fmt.Sprint("site-", index%3)
	}
	isTolerant := func(voters []Peer) bool {
		counts := map[string]int{}
		for _, voter := range voters {
			counts[placement.Sites[voter.NodeID]]++
		}
		return len(voters)-max(counts["site-0"], counts["site-1"], counts["site-2"]) > len(voters)/2
	}
	var layouts [][]Peer
	for mask := range uint(1 << len(peers)) {
		if voters := selectPeers(peers, mask); bits.OnesCount(mask) == 5 && isTolerant(voters) {
			layouts = append(layouts, voters)
		}
	}
	require.Len(t, layouts, 81)
	for _, initial := range layouts {
		for _, placement.Nodes = range layouts {
			placement.Spares = subtractPeers(peers, placement.Nodes)
			voters := initial
			for stepCount := 0; len(subtractPeers(placement.Nodes, voters)) > 0; stepCount++ {
				require.Less(t, stepCount, 10, "from %v to %v", initial, placement.Nodes)
				voters = slices.Concat(voters, subtractPeers(placement.PlanNextVoters(voters), voters))
				require.True(t, len(voters) == 6 && isTolerant(voters), "%v from %v to %v", voters, initial, placement.Nodes)
				next := placement.PlanNextVoters(voters)
				require.True(t, len(next) == 5 && len(subtractPeers(next, voters)) == 0 && isTolerant(next), "%v after %v", next, voters)
				voters = next
			}
		}
	}
}

func TestMoveWithoutATolerantStepStillProceeds(t *testing.T) {
	peers := []Peer{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}, {NodeID: "d"}}
	for _, sites := range []map[string]string{nil, {"a": "x", "b": "y", "c": "z", "d": "x"}, {"a": "y", "b": "y", "c": "z", "d": "x"}} {
		require.Equal(t, peers[1:], Placement{Nodes: peers[1:], Sites: sites}.PlanNextVoters(peers[:3]))
	}
}

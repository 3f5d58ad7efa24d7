package mapedit_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the fault sequences")
	seedCount = flag.Uint64("seeds", 500, "number of fault sequences")
)

// regressionSeeds produce the rare sequences of journal/bugs/C100-further-overcounts.md.
var regressionSeeds = []uint64{10588, 17218, 17632, 31614, 34508, 89101, 152328}

const eventCount = 120

// faultSequence applies random events to a copyModel, and compares the counted copies with the real ones after each.
type faultSequence struct {
	*copyModel
	faultProbability float64
	// maxBlockCount is often small, because one block that keeps the partition suspect hides the others.
	maxBlockCount int
	events        []loggedEvent
}

type loggedEvent struct {
	name, nodeID string
	result       *clustermap.Map
}

func (s *faultSequence) dropRandomBlocks(node *modelNode) {
	for _, saved := range s.blocks[s.random.IntN(len(s.blocks)):] {
		delete(node.hasBlock, saved.Hash)
	}
}

func (s *faultSequence) markDown(node *modelNode, state placement.NodeState) {
	require.NoError(s.t, s.SetNodeState(node.id, max(s.Current.Nodes[node.id].State, state)))
}

func (s *faultSequence) injectFault(node *modelNode) (eventName string) {
	switch s.random.IntN(12) {
	case 0:
		node.isRunning = false
		return "undetected stop"
	case 1:
		s.markDown(node, placement.Down)
		return "missed heartbeats"
	case 2, 3, 4:
		node.isRunning = false
		s.markDown(node, placement.Down)
		return "short outage"
	case 5, 6:
		node.isRunning = false
		s.markDown(node, placement.Out)
		return "long outage"
	case 7, 8, 9:
		s.dropRandomBlocks(node)
		s.startNode(node)
		if s.Current.Table[0].IsHolder(node.id) {
			require.NoError(s.t, s.ApplyUpdate(newSuspectUpdate("")))
		}
		return "truncation"
	case 10:
		s.dropRandomBlocks(node)
		if !node.isRunning {
			s.startNode(node)
		}
		require.NoError(s.t, s.ApplyUpdate(newSuspectUpdate(node.id)))
		return "quarantine"
	default:
		clear(node.hasBlock)
		node.diskID++
		s.startNode(node)
		return "disk loss"
	}
}

// removeNode fails the test if a removal without force drops the last copy of a block.
func (s *faultSequence) removeNode(node *modelNode, isForced bool) {
	if s.ApplyUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_Remove{Remove: &controlpb.RemoveUpdate{NodeId: node.id, Force: isForced}}}) != nil {
		return
	}
	node.isRunning = false
	for index, saved := range s.blocks {
		hasCopy := func(other *modelNode) bool { return s.Current.IsUp(other.id) && other.hasBlock[saved.Hash] }
		if !isForced && node.hasBlock[saved.Hash] && !slices.ContainsFunc(s.nodes, hasCopy) {
			s.t.Fatalf("%sthe removal of %s dropped the last copy of block %d", s.describeEvents(), node.id, index)
		}
	}
}

func (s *faultSequence) applyEvent(node *modelNode) (eventName string) {
	switch draw := s.random.IntN(40); {
	case s.Current.Nodes[node.id].State == placement.Removed && draw >= 10:
		return "refused start"
	case s.Current.Nodes[node.id].State == placement.Removed:
		require.NoError(s.t, s.ApplyUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_ImportNodeId{ImportNodeId: node.id}}))
		return "import"
	case s.random.Float64() < s.faultProbability:
		return s.injectFault(node)
	case draw < 3 && len(s.blocks) < s.maxBlockCount:
		s.saveFile()
		return "save"
	case draw < 4:
		saved := &s.blocks[s.random.IntN(len(s.blocks))]
		if s.writeBlock(saved.Hash, true) {
			saved.partitionVersion = s.Current.Table[0].Version
		}
		return "repeated upload"
	case draw < 7:
		s.removeNode(node, draw == 4)
		return "removal"
	case draw < 16 && node.isRunning:
		s.sendHeartbeat(node)
		return "heartbeat"
	case draw < 16:
		s.startNode(node)
		return "start"
	case draw < 24:
		s.runRepair(node, s.random.IntN(len(s.blocks)))
		return "partial repair"
	default:
		s.runRepair(node, len(s.blocks))
		return "repair"
	}
}

func (s *faultSequence) applyRandomEvent() {
	node := s.nodes[s.random.IntN(len(s.nodes))]
	if s.random.IntN(2) == 0 {
		node = s.getNode(s.Current.Table[0].Members[s.random.IntN(placement.MemberCount)])
	}
	s.checkEvent(s.applyEvent(node), node.id)
}

func (s *faultSequence) countLiveCopies(hash block.Hash) int {
	domains := map[string]bool{}
	for _, nodeID := range s.Current.Table[0].Holders() {
		if domain, isLive := s.getLiveness(nodeID); isLive && s.getNode(nodeID).hasBlock[hash] {
			domains[domain] = true
		}
	}
	return len(domains)
}

func (s *faultSequence) logEvent(name, nodeID string) {
	s.events = append(s.events, loggedEvent{name, nodeID, s.Current})
}

// checkEvent requires the counted copies of every block unless the map reports unchecked or lost blocks.
func (s *faultSequence) checkEvent(name, nodeID string) {
	s.logEvent(name, nodeID)
	if !s.Current.Losses.IsEmpty() {
		return
	}
	for index, saved := range s.blocks {
		partition := *s.Current.Table[0]
		if saved.partitionVersion == partition.Version {
			partition.Reconciled = nil // A reconciliation covers only the blocks of earlier versions.
		}
		if actual, expected := s.countLiveCopies(saved.Hash), partition.CountCopies(s.getLiveness); actual < expected {
			s.t.Fatalf("%sblock %d has %d live copies, but the map counts %d", s.describeEvents(), index, actual, expected)
		}
	}
}

func (s *faultSequence) describeEvents() string {
	var text strings.Builder
	for _, event := range s.events {
		p := event.result.Table[0]
		fmt.Fprintf(&text, "%s %s: members %v standbys %v former %v unmerged %v lost %v reconciled %v down %v partly checked %v suspect %v lost blocks %d\n",
			event.name, event.nodeID, p.Members, p.Standbys, p.FormerMembers, p.Unmerged, p.Lost, p.Reconciled, slices.DeleteFunc(p.Holders(), event.result.IsUp),
			p.IsPartlyChecked, len(event.result.Losses.Suspects) > 0, event.result.Losses.Summary.GetBlockCount())
	}
	for _, node := range s.nodes {
		fmt.Fprintf(&text, "%s in %s has blocks", node.id, node.domain)
		for index, saved := range s.blocks {
			if node.hasBlock[saved.Hash] {
				fmt.Fprint(&text, " ", index)
			}
		}
		text.WriteString("\n")
	}
	return text.String()
}

// checkConvergence ends the faults, but starts no node. No suspicion may remain if every block has a live copy.
func (s *faultSequence) checkConvergence() {
	s.beforeMessage = func() {}
	for _, node := range s.nodes {
		if node.isRunning {
			s.sendHeartbeat(node)
		} else {
			s.markDown(node, placement.Out)
		}
		s.checkEvent("failure detection", node.id)
	}
	for range 3 {
		for _, node := range s.nodes {
			s.runRepair(node, len(s.blocks))
			s.checkEvent("repair", node.id)
		}
		s.runCheck()
		s.checkEvent("check", "")
	}
	isUnavailable := func(saved savedBlock) bool { return s.countLiveCopies(saved.Hash) == 0 }
	if !s.Current.Losses.IsEmpty() && !slices.ContainsFunc(s.blocks, isUnavailable) {
		s.t.Fatalf("%severy block has a live copy, but the map reports %+v", s.describeEvents(), s.Current.Losses)
	}
}

func runFaultSequence(t *testing.T, seed uint64) {
	s := &faultSequence{copyModel: newCopyModel(t, seed), faultProbability: []float64{0.1, 0.2, 0.4}[seed%3]}
	s.maxBlockCount = []int{1, 1, 2, 3, 10}[seed%5]
	s.beforeMessage = func() {
		s.checkEvent("message of a check", "")
		for s.random.Float64() < []float64{0, 0.1, 0.4, 0.7}[seed%4] {
			s.applyRandomEvent()
		}
	}
	s.saveFile()
	for range eventCount {
		if s.applyRandomEvent(); s.random.IntN(4) == 0 {
			s.runCheck()
			s.checkEvent("check", "")
		}
	}
	s.checkConvergence()
}

func TestCountedCopiesExistAfterAnySequenceOfFaults(t *testing.T) {
	seeds := slices.Clone(regressionSeeds)
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { runFaultSequence(t, seed) })
	}
}

package repairsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/gc"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

// getLiveness is what status knows: the map, and whether the node's heartbeat is connected.
func (w *world) getLiveness(nodeID string) (domain string, isLive bool) {
	node := w.getNode(nodeID)
	return node.Domain, node.IsUp() && node.running != nil
}

// countLiveCopies returns the number of domains in which a live holder of entry has content.
func (w *world) countLiveCopies(entry *placement.Partition, content segment.Block) int {
	var domains []string
	for _, nodeID := range entry.Holders() {
		if domain, isLive := w.getLiveness(nodeID); isLive && !slices.Contains(domains, domain) && w.getNode(nodeID).holds(content) {
			domains = append(domains, domain)
		}
	}
	return len(domains)
}

// checkReportedCopies returns an error unless every acknowledged block has three live copies if its
// partition is healthy, and one if it is not incomplete. Each corruption may have removed one.
func (s *simulation) checkReportedCopies() error {
	for _, saved := range s.files {
		for _, content := range saved.contents {
			entry, expected := s.clusterMap.Table.Locate(content.Hash), 1-s.undetectedLossCount
			if s.isPartitionHealthy(entry) {
				expected = placement.MemberCount
			} else if entry.IsIncomplete(s.getLiveness) {
				continue
			}
			if count := s.countLiveCopies(entry, content); count < expected-s.corruptionCount {
				return fmt.Errorf("seed %d, step %d: %s has live copies in %d domains, expected at least %d as reported for %+v",
					s.seed, s.step, content.Data, count, expected-s.corruptionCount, *entry)
			}
		}
	}
	return nil
}

// injectUnboundedFault is injectFault without a limit on lost disks. It also keeps intact disks
// away for long, removes them and imports them.
func (s *simulation) injectUnboundedFault(node *storageNode) {
	switch draw := s.random.IntN(10); {
	case node.State == placement.Removed:
		node.State, node.IsDraining = placement.Out, true
		s.planTable(placement.Input{Imported: []string{node.ID}})
	case draw < 3:
		node.crash(cloneSynced(node.disk))
		node.setState(drawElement(s.world, []placement.NodeState{placement.Down, placement.Out, placement.Removed}))
	case draw < 4:
		node.setState(max(node.State, placement.Down))
	case draw < 5:
		node.oldDisk = cloneSynced(node.disk)
	case draw < 6 && len(s.nodes) < maxNodeCount:
		s.addNode(s.random.IntN(s.domainCount)).restart(vfs.NewCrashableMem())
	case draw < 7:
		node.IsDraining = !node.IsDraining
		s.planTable(placement.Input{})
	default:
		node.crash(drawElement(s.world, []*vfs.MemFS{cloneSynced(node.oldDisk), vfs.NewCrashableMem()}))
		node.hasLostDisk = true
	}
}

// runUnboundedSeed loses any number of disks. Blocks may be lost, but never without a report.
func runUnboundedSeed(t *testing.T, seed uint64, configure func(*simulation)) error {
	s := newSimulation(t, seed)
	defer s.close()
	s.isLossUnbounded = true
	// With few contents, a later save would restore a lost block before the members have reconciled.
	for len(s.contents) < 60 {
		s.contents = append(s.contents, makeContent(len(s.contents)))
	}
	configure(s)
	monitor, round := s.newMonitor(), &process{isDone: true}
	faultProbability := drawElement(s.world, []float64{0.01, 0.03, 0.1})
	for s.step < faultStepCount {
		if s.startOperations(); s.drawEvent(faultProbability) {
			// Independent faults rarely hit all copies of a block, so half of them hit the members of one partition.
			nodeIDs := []string{drawElement(s.world, s.nodes).ID}
			if s.drawEvent(0.5) {
				nodeIDs = drawElement(s.world, s.clusterMap.Table).Members
			}
			for _, nodeID := range nodeIDs {
				s.injectUnboundedFault(s.getNode(nodeID))
			}
		}
		if node := drawElement(s.world, s.nodes); node.State != placement.Removed && s.drawEvent(0.3) {
			s.recoverNode(node)
		}
		if round.isDone {
			round = s.spawn(func() { s.requireNoError(monitor.RunRound(t.Context())) })
		}
		if err := s.runStep(); err != nil {
			return err
		}
	}
	return nil
}

func TestHealthyImpliesThreeCopiesAfterAnyNumberOfLostDisks(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) error { return runUnboundedSeed(t, seed, func(*simulation) {}) })
}

func TestSimulationDetectsFalseHealthReports(t *testing.T) {
	for name, addDefect := range map[string]func(*simulation){
		"lost disks are not reported": func(s *simulation) { s.ignoresLostDisks = true },
		"health counts live members": func(s *simulation) {
			s.isPartitionHealthy = func(entry *placement.Partition) bool {
				return entry.IsReconciled() && !slices.ContainsFunc(entry.ListUnreachable(s.getLiveness), entry.IsCurrent)
			}
		},
	} {
		var err error
		for seed := uint64(0); seed < 300 && err == nil; seed++ {
			err = runUnboundedSeed(t, seed, addDefect)
		}
		require.ErrorContains(t, err, "as reported", name)
		t.Log(name, err)
	}
}

func TestSaveThatPinnedOnLostDisksIsRefusedOrKeepsItsPartitionIncomplete(t *testing.T) {
	refusalCount := 0
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		epoch := s.pinOn(s.members...)
		for _, member := range s.members {
			member.hasLostDisk = true
			member.restart(vfs.NewCrashableMem())
		}
		s.reconcileMembers()
		require.True(t, s.clusterMap.Table[0].IsIncomplete(s.getLiveness))
		monitor := s.newMonitor()
		rounds, isDone := s.startAndAdvance(stepCount, func() {
			require.NoError(t, errors.Join(monitor.RunRound(t.Context()), monitor.RunRound(t.Context())))
		})
		err := s.commitFile(s.scopes[0], epoch, nil, s.content)
		s.finish(rounds)
		if err != nil {
			require.ErrorIs(t, err, shard.ErrStalePins)
			refusalCount++
		}
		require.Equal(t, err != nil, s.clusterMap.Table[0].IsHealthy(s.getLiveness), "%d monitor steps", stepCount)
		require.Equal(t, err != nil, s.clusterMap.Losses.Summary == nil, "%d monitor steps", stepCount)
		return isDone
	})
	require.Positive(t, refusalCount)
}

func TestEpochsOfTheAutomaticFsckDoNotShortenTheGracePeriod(t *testing.T) {
	s := newScenario(t)
	s.pinOn(s.members...)
	s.updateMap(func(next *clustermap.Map) { next.GCEpochTime = s.getTime() })
	for range 2 {
		require.NoError(t, s.newMonitor().Control.ExpirePins(t.Context()))
	}
	_, err := s.runCycle(gc.JobArguments{GracePeriod: time.Hour}, nil)
	require.NoError(t, err)
	require.Equal(t, 3, s.countDomains(s.content))
}

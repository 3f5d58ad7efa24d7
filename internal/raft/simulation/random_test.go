package simulation

import (
	"errors"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

var (
	seedCount = flag.Uint64("seeds", 200, "number of random runs")
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first random run")
)

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	var mutex sync.Mutex
	coverage := make(map[string]int)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range *seedCount {
		runs.Go(func() error {
			s, err := simulateRandomFaults(*firstSeed+offset, defects{})
			assert.NoError(t, err)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range s.coverage {
				coverage[name] += count
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	t.Logf("%d seeds covered %v", *seedCount, coverage)
	if *seedCount >= 100 {
		for _, name := range []string{
			"membership changes", "log truncations", "leaders without quorum", "rolled-back disks", "wiped disks", "state hashes",
			"torn log writes", "snapshots while joining", "snapshots while recovering", "snapshots while follower", "reads",
			"clones", "replicas that stopped serving beside a clone", "moved nodes", "accepted declarations", "forced recoveries",
			"archive reads", "committed pages for followers", "committed pages for recoveries", "damaged archives", "resumed snapshots", "expired snapshot views",
		} {
			assert.Positive(t, coverage[name], name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		first, err := simulateRandomFaults(seed, defects{})
		require.NoError(t, err)
		second, err := simulateRandomFaults(seed, defects{})
		require.NoError(t, err)
		require.Equal(t, first.digest, second.digest, "seed %d", seed)
	}
}

func TestRandomFaultsDetectSkippedRestartRecovery(t *testing.T) {
	requireViolation(t, defects{skipRestartRecovery: true})
}

func TestRandomFaultsDetectIgnoredIncarnations(t *testing.T) {
	requireViolation(t, defects{ignoreIncarnations: true})
}

func TestRandomFaultsDetectDamagedArchivePages(t *testing.T) {
	requireViolation(t, defects{ignoreArchiveChecksums: true})
}

func TestRandomFaultsDetectSnapshotsOfTwoViews(t *testing.T) {
	requireViolation(t, defects{resumeInNewView: true})
}

func requireViolation(t *testing.T, enabled defects) {
	for seed := range uint64(500) {
		if _, err := simulateRandomFaults(seed, enabled); errors.As(err, new(violation)) {
			t.Log(err)
			return
		}
	}
	t.Fatalf("no run with the defects %+v broke a promise", enabled)
}

type defects struct{ skipRestartRecovery, ignoreIncarnations, ignoreArchiveChecksums, resumeInNewView bool }

func drawChoice[Value any](random *rand.Rand, choices ...Value) Value {
	return choices[random.IntN(len(choices))]
}

// simulateRandomFaults derives the cluster and the mix of faults from seed too,
// because rare interleavings need some kinds of fault to be absent.
func simulateRandomFaults(seed uint64, enabled defects) (*simulation, error) {
	random := rand.New(rand.NewPCG(seed, 2))
	voterCount := drawChoice(random, 3, 5, 5)
	configuration := options{
		voterCount: voterCount, nodeCount: voterCount + random.IntN(3), groupCount: drawChoice(random, 1, 1, 1, 2),
		checkpointBytes:        drawChoice(random, 1<<10, 8<<10, 1<<20),
		hashIntervalTicks:      drawChoice(random, 0, 20),
		networkDelay:           drawChoice[time.Duration](random, 1, 5, 20) * time.Millisecond,
		diskDelay:              drawChoice[time.Duration](random, 1, 5, 30) * time.Millisecond,
		anomalyRate:            drawChoice(random, 0, 0.005, 0.05),
		skipRestartRecovery:    enabled.skipRestartRecovery,
		ignoreIncarnations:     enabled.ignoreIncarnations,
		hasSeed:                drawChoice(random, false, true),
		retentionBytes:         drawChoice[int64](random, 0, 1<<10, 1<<20),
		pageBytes:              drawChoice[uint64](random, 600, 3000, 0),
		ignoreArchiveChecksums: enabled.ignoreArchiveChecksums,
		resumeInNewView:        enabled.resumeInNewView,
	}
	faults := []func(*simulation){(*simulation).healNetwork}
	kinds := []func(*simulation){
		(*simulation).restartNode, (*simulation).restartCluster, (*simulation).pauseNode, (*simulation).stopClock,
		(*simulation).rollBackDisk, (*simulation).rollBackDisk, (*simulation).wipeDisk, (*simulation).moveReplica,
		(*simulation).splitNetwork, (*simulation).cutLinks, (*simulation).rollBackAcrossPartition, (*simulation).declareAbsentNode,
		(*simulation).damageArchive,
	}
	if configuration.hasSeed {
		kinds = append(kinds, (*simulation).cloneNode, (*simulation).cloneAcrossPartition, (*simulation).changeAddress)
	}
	for _, fault := range kinds {
		for range drawChoice(random, 0, 0, 1, 3) {
			faults = append(faults, fault)
		}
	}
	faultRate := drawChoice(random, 0.04, 0.1, 0.25)
	return simulate(seed, configuration, func(s *simulation) {
		s.isApplySaturated = func() bool { return s.drawEvent(0.5) }
		for range 300 {
			s.issueRequests()
			if s.drawEvent(0.2) {
				member := s.drawNode()
				member.images = append(member.images, member.disk.cloneDurable(false))
			}
			if s.drawEvent(faultRate) {
				drawChoice(s.random, faults...)(s)
			}
			s.runFor(time.Duration(s.random.IntN(100)) * time.Millisecond)
		}
		if s.drawEvent(0.25) {
			s.loseQuorumAndForceRecovery()
		}
	})
}

func (s *simulation) drawNode() *node { return drawChoice(s.random, s.nodes...) }

func (s *simulation) drawOutage() time.Duration {
	return time.Duration(s.random.IntN(drawChoice(s.random, 10, 300, 3000))) * time.Millisecond
}

// issueRequests addresses one random node and every node that believes it leads.
func (s *simulation) issueRequests() {
	id, chosen := group.ID(s.random.IntN(s.groupCount)), s.drawNode()
	for _, member := range s.listNodesAndClones() {
		switch target := member.process; {
		case target == nil || member.NodeID != chosen.NodeID && target.statuses[id].Role != group.RoleLeader:
		case s.drawEvent(0.7):
			target.proposeCommand(id)
		default:
			target.readState(id, func(kv.Reader) { s.coverage["reads"]++ })
		}
	}
}

func (s *simulation) scheduleStart(member *node) {
	s.schedule(s.drawOutage(), func() { s.startNode(member) })
}

func (s *simulation) restartNode() {
	member := s.drawNode()
	s.crashNode(member, s.drawEvent(0.5))
	s.scheduleStart(member)
}

func (s *simulation) restartCluster() {
	if s.drawEvent(0.3) {
		for _, member := range s.nodes {
			s.crashNode(member, true)
			s.scheduleStart(member)
		}
	}
}

func (s *simulation) pauseNode() {
	if paused := s.drawNode().process; paused != nil {
		paused.resumeTime = s.now + s.drawOutage()
		s.trace("pause %s until %v", paused.node.NodeID, paused.resumeTime)
	}
}

func (s *simulation) stopClock() {
	member := s.drawNode()
	if leader := s.findLeader(0); leader != nil && s.drawEvent(0.5) {
		member = leader.node
	}
	s.trace("stop the clock of %s", member.NodeID)
	member.isClockStopped = true
	s.schedule(time.Second+s.drawOutage(), func() { member.isClockStopped = false })
}

func (s *simulation) rollBackDisk() {
	if member := s.drawNode(); len(member.images) > 0 {
		s.loseData(member, drawChoice(s.random, member.images...), "rolled-back disks")
	}
}

func (s *simulation) wipeDisk() { s.loseData(s.drawNode(), newDisk(), "wiped disks") }

// loseData replaces a disk if the fault budget allows it.
func (s *simulation) loseData(member *node, image *disk, kind string) {
	if !member.isRetired && s.canLoseData(member) {
		s.trace("%s: %s", kind, member.NodeID)
		s.coverage[kind]++
		s.replaceDisk(member, image)
		s.scheduleStart(member)
	}
}

// canLoseData is false if a majority of some group could then have lost data, so that
// every violation is a real bug. A recovery that was told of a destroyed node counts it too.
func (s *simulation) canLoseData(member *node) bool {
	lostIDs := append(s.listLostNodeIDs(), member.NodeID)
	s.declarations = slices.DeleteFunc(s.declarations, declaration.hasEnded)
	return s.isWithinBudget(lostIDs) && !slices.ContainsFunc(s.declarations, func(active declaration) bool {
		return !s.isWithinBudget(append(lostIDs, active.nodeID))
	})
}

func (s *simulation) isWithinBudget(lostIDs []string) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(lostIDs)))) <= s.voterCount/2
}

func (s *simulation) listLostNodeIDs() (nodeIDs []string) {
	for _, member := range s.nodes {
		if member.hasLostData = member.hasLostData && !s.isRepaired(member); member.hasLostData {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	return nodeIDs
}

// isRepaired reports that each replica that the node ever had is either durably
// recovered, or replaced in its group with the node's knowledge.
func (s *simulation) isRepaired(member *node) bool {
	if member.process == nil || s.now < member.process.resumeTime || s.hasClone(member) {
		return false
	}
	if member.process.protocol.Flush(); member.process.unfinishedWrite != nil {
		return false
	}
	for _, c := range s.checkers {
		report := member.process.protocol.GetReport(c.group)
		if !s.hasFullMembership(c) {
			return false
		}
		lastVersion := c.lastVersionByNode[member.NodeID]
		if 0 < lastVersion && lastVersion < c.membership.Version && report.CommittedMembership.GetVersion() <= lastVersion {
			return false
		}
		for _, listed := range c.membership.Members {
			if listed.NodeId == member.NodeID && (listed.ReplicaId != report.ReplicaId || !report.IsTrusted || report.Incarnation < c.incarnationsByReplica[listed.ReplicaId]) {
				return false
			}
		}
	}
	return true
}

// hasFullMembership reports that no voter can still act on a membership that
// lacks a voter, which tolerates fewer losses.
func (s *simulation) hasFullMembership(c *checker) bool {
	return c.lastShortVersion == 0 || !slices.ContainsFunc(c.membership.ListVoters(), func(voter *replicapb.Member) bool {
		running := s.findNode(voter.NodeId).process
		return running == nil || running.unfinishedWrite != nil ||
			running.protocol.GetReport(c.group).CommittedMembership.GetVersion() <= c.lastShortVersion
	})
}

func (s *simulation) moveReplica() {
	var placement group.Placement
	for _, index := range s.random.Perm(s.nodeCount)[:s.voterCount] {
		placement.Nodes = append(placement.Nodes, s.nodes[index].Peer)
	}
	placement.PreferredLeader = placement.Nodes[0].NodeID
	s.setPlacement(group.ID(s.random.IntN(s.groupCount)), placement)
}

func (s *simulation) healNetwork() {
	s.trace("heal the network")
	s.setFilter(nil)
}

func (s *simulation) splitNetwork() {
	s.partition(drawChoice(s.random, drop, drop, hold), s.random.Perm(s.nodeCount)[:1+s.random.IntN(s.nodeCount/2)]...)
}

// partition separates the nodes with the given indexes from all others.
func (s *simulation) partition(action linkAction, indexes ...int) {
	s.trace("partition %v", indexes)
	isInside := make([]bool, s.nodeCount)
	for _, index := range indexes {
		isInside[index] = true
	}
	s.setFilter(func(from, to int, _ *replicapb.Message) linkAction {
		if isInside[from] != isInside[to] {
			return action
		}
		return deliver
	})
}

// cutLinks breaks each direction of each link independently.
func (s *simulation) cutLinks() {
	actions := make([]linkAction, s.nodeCount*s.nodeCount)
	for index := range actions {
		if s.drawEvent(0.25) {
			actions[index] = drawChoice(s.random, drop, hold)
		}
	}
	s.trace("cut links %v", actions)
	s.setFilter(func(from, to int, _ *replicapb.Message) linkAction { return actions[from*s.nodeCount+to] })
}

// rollBackAcrossPartition lets a bare majority commit, and then moves members of
// it to the other side with the disks that they had before.
func (s *simulation) rollBackAcrossPartition() {
	order := s.random.Perm(s.nodeCount)
	minorityCount := s.voterCount / 2
	moved := order[minorityCount : minorityCount+1+s.random.IntN(minorityCount)]
	var images []*disk
	for _, index := range moved {
		images = append(images, s.nodes[index].disk.cloneDurable(false))
	}
	s.partition(drop, order[:minorityCount]...)
	s.schedule(100*time.Millisecond+s.drawOutage(), func() {
		if s.isConverging {
			return
		}
		s.partition(drawChoice(s.random, drop, hold), order[:minorityCount+len(moved)+s.random.IntN(2)]...)
		for position, index := range moved {
			s.loseData(s.nodes[index], images[position], "rolled-back disks")
		}
	})
}

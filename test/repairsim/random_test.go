package repairsim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/repair"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the random simulation")
	seedCount = flag.Uint64("seeds", 300, "number of seeds of the random simulation")
)

const (
	faultStepCount       = 400
	convergenceStepLimit = 2000
	maxNodeCount         = 9
	// planPeriod is the number of steps between the control leader's periodic plans.
	planPeriod = 5
)

// simulation is one random run. Its invariant is stricter than "no block is lost": every
// acknowledged block stays in three domains, less one for each unrepaired disk fault.
type simulation struct {
	*world
	// scrubInterval is 0 while no scrub starts.
	scrubInterval time.Duration
	contents      []segment.Block
	domainCount   int
	intervals     repair.Intervals
	// lostDiskCount counts wiped, rolled-back and destroyed disks since the cluster was last healthy.
	lostDiskCount int
	// undetectedLossCount counts those among them that the control group cannot recognize.
	undetectedLossCount int
	// corruptionCount is never reset, because the cluster is healthy until corruption is detected.
	corruptionCount int
	// isLossUnbounded leaves only the invariant of checkReportedCopies.
	isLossUnbounded    bool
	isPartitionHealthy func(*placement.Partition) bool
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	return newSimulationWithPartitions(t, seed, func(random *rand.Rand) int { return 1 + random.IntN(3) })
}

func newSimulationWithPartitions(t *testing.T, seed uint64, drawPartitionCount func(*rand.Rand) int) *simulation {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{domainCount: 3 + random.IntN(3)}
	domains := make([]int, s.domainCount+1+random.IntN(2))
	for index := range domains {
		domains[index] = index % s.domainCount
	}
	s.world = newWorld(t, seed, drawPartitionCount(random), domains...)
	s.isPartitionHealthy = func(entry *placement.Partition) bool { return entry.IsHealthy(s.getLiveness) }
	for index := range 2 + random.IntN(12) {
		s.contents = append(s.contents, makeContent(index))
	}
	s.lossProbability = drawElement(s.world, []float64{0, 0.005, 0.03})
	s.pauseProbability = drawElement(s.world, []float64{0.002, 0.01, 0.03})
	s.intervals = repair.Intervals{Reconcile: drawElement(s.world, []time.Duration{0, time.Second, 10 * time.Second})}
	s.scrubInterval = 20 * time.Second
	return s
}

// runSeed returns the first violation, and a value that depends on every decision of the run.
func runSeed(t *testing.T, seed uint64) (fingerprint uint64, err error) {
	s := newSimulation(t, seed)
	defer s.close()
	faultProbability := drawElement(s.world, []float64{0.01, 0.03, 0.1})
	for s.step < faultStepCount {
		s.startOperations()
		if s.drawEvent(faultProbability) {
			s.injectFault(drawElement(s.world, s.nodes))
		}
		if s.drawEvent(0.3) {
			s.recoverNode(drawElement(s.world, s.nodes))
		}
		if err := s.runStep(); err != nil {
			return 0, err
		}
	}
	err = s.checkConvergence()
	return s.random.Uint64(), err
}

func (s *simulation) startOperations() {
	scope := drawElement(s.world, s.scopes)
	contents := []segment.Block{drawElement(s.world, s.contents), drawElement(s.world, s.contents)}[:1+s.random.IntN(2)]
	switch draw := s.random.IntN(100); {
	case draw < 15:
		s.spawn(func() { _ = s.saveFile(scope, nil, contents...) })
	case draw < 19:
		s.spawn(func() {
			if page, err := s.stagePage(scope, contents...); err == nil {
				_ = s.saveFile(scope, []block.Hash{page}, contents...)
			}
		})
	case draw < 23:
		s.spawn(func() { _, _ = s.pinContents(contents) })
	case draw < 50:
		s.spawn(func() {
			if len(s.files) > len(s.contents)/4+1 {
				s.purgeFile(s.random.IntN(len(s.files)))
			}
		})
	case draw < 53:
		s.spawn(s.collectGarbage)
	case draw < 63:
		drawElement(s.world, s.nodes).reclaimSpace()
	}
}

func (s *simulation) injectFault(node *storageNode) {
	canLoseCopy := s.lostDiskCount+s.corruptionCount < 2
	switch draw := s.random.IntN(16); {
	case node.isDestroyed:
	case draw < 3:
		node.crash(cloneSynced(node.disk))
	case draw < 5: // The failure detector can be wrong about a running node.
		node.setState(max(node.State, drawElement(s.world, []placement.NodeState{placement.Down, placement.Out})))
	case draw < 7:
		node.oldDisk = cloneSynced(node.disk)
	case draw < 8 && len(s.nodes) < maxNodeCount:
		s.addNode(s.random.IntN(s.domainCount)).restart(vfs.NewCrashableMem())
	case draw < 9:
		node.IsDraining = !node.IsDraining
		s.planTable(placement.Input{})
	case !canLoseCopy:
	case draw < 10:
		s.corruptionCount++
		for _, content := range s.contents {
			node.corrupt(content, s.random)
		}
	case draw < 12:
		s.lostDiskCount++
		node.crash(cloneSynced(node.oldDisk))
		// A short rollback goes undetected.
		node.hasLostDisk, s.undetectedLossCount = node.hasLostDisk || s.step%2 == 0, s.undetectedLossCount+s.step%2
	default:
		s.lostDiskCount++
		node.crash(vfs.NewCrashableMem())
		node.hasLostDisk = true
		node.isDestroyed = draw < 14 && len(s.nodes) < maxNodeCount
	}
}

// recoverNode restarts node, or replaces it with a new machine if it was destroyed.
func (s *simulation) recoverNode(node *storageNode) {
	switch {
	case node.isReplaced:
	case node.isDestroyed:
		node.isReplaced = true
		node.setState(drawElement(s.world, []placement.NodeState{placement.Out, placement.Removed}))
		replacement := s.addNode(0)
		replacement.Domain = node.Domain
		replacement.restart(vfs.NewCrashableMem())
	case node.running == nil:
		node.restart(cloneSynced(node.disk))
	case !node.IsUp():
		node.setState(placement.Up)
	}
}

// runStep delivers maps, plans tasks and resumes processes at random, and checks the invariant.
func (s *simulation) runStep() error {
	if s.step++; s.step%planPeriod == 0 {
		s.planTable(placement.Input{})
	}
	for index, node := range s.nodes {
		if period := int(s.scrubInterval / stepDuration); period > 0 && s.step%period == index*period/maxNodeCount {
			node.startScrub()
		}
		if node.running != nil && s.drawEvent(0.2) {
			node.running.cachedMap = s.clusterMap
		}
		if s.drawEvent(0.3) {
			node.planTasks(s.intervals)
		}
	}
	for range len(s.processes) {
		if selected := drawElement(s.world, s.processes); selected.wakeStep <= s.step {
			s.advance(selected, 1)
		}
	}
	if s.isHealthy() {
		s.lostDiskCount, s.undetectedLossCount = 0, 0
	}
	if err := s.checkReportedCopies(); err != nil || s.isLossUnbounded {
		return err
	}
	return s.checkCopies(placement.MemberCount - s.lostDiskCount - s.corruptionCount)
}

func (s *simulation) isHealthy() bool {
	isFailed := func(node *storageNode) bool { return !node.isReplaced && (node.running == nil || !node.IsUp()) }
	isDegraded := func(entry *placement.Partition) bool {
		return !entry.IsReconciled() || s.clusterMap.CountUp(entry.Members) < placement.MemberCount
	}
	return !slices.ContainsFunc(s.nodes, isFailed) && !slices.ContainsFunc(s.clusterMap.Table, isDegraded)
}

// hasMisplacedCopy reports whether a partition is moving, a live node is a former member, a non-member holds a block, or
// a member lacks a block, referenced or not, that another node holds and has not condemned.
func (s *simulation) hasMisplacedCopy() bool {
	for _, content := range s.contents {
		entry := s.clusterMap.Table.Locate(content.Hash)
		for _, node := range s.nodes {
			if node.isDestroyed {
				continue
			}
			stored, _ := node.store.Lookup(content.Hash)
			isCondemned := node.running.GetCondemnation(entry.ID)
			isUnderReplicated := node.holds(content) && (isCondemned == nil || !isCondemned(stored)) && s.countDomains(content) < placement.MemberCount
			if isUnderReplicated || entry.IsMoving() || entry.IsFormerMember(node.ID) || (node.holds(content) && !entry.IsMember(node.ID)) {
				return true
			}
		}
	}
	return false
}

func (s *simulation) describeCluster() (description string) {
	for _, entry := range s.clusterMap.Table {
		description += fmt.Sprintf("%+v\n", *entry)
	}
	for _, node := range s.nodes {
		description += fmt.Sprintf("%+v has %d blocks\n", node.Node, node.store.Stats().BlockCount)
	}
	return description
}

func (s *simulation) runUntil(description string, condition func() bool) error {
	for limit := s.step + convergenceStepLimit; !condition(); {
		if s.step == limit {
			return fmt.Errorf("seed %d: %d steps were not enough for %s\n%s", s.seed, convergenceStepLimit, description, s.describeCluster())
		}
		if err := s.runStep(); err != nil {
			return err
		}
	}
	return nil
}

// checkConvergence ends all faults. Repair and then one GC cycle, with reconciliation running
// throughout, must leave exactly the referenced blocks on exactly the members.
func (s *simulation) checkConvergence() error {
	s.finishProcesses()
	for _, node := range s.nodes {
		if s.recoverNode(node); node.running == nil {
			continue
		}
		s.requireNoError(node.running.scrubDisk())
	}
	s.scrubInterval = 0
	s.intervals = repair.Intervals{Reconcile: time.Second}
	if err := s.runUntil("repair", func() bool {
		s.planTable(placement.Input{}) // A rebalance starts in the first plan after a repair.
		isUnhealthy := func(entry *placement.Partition) bool { return !s.isPartitionHealthy(entry) }
		return !slices.ContainsFunc(s.clusterMap.Table, isUnhealthy) && s.isHealthy() && !s.hasMisplacedCopy() && s.checkCopies(placement.MemberCount) == nil
	}); err != nil {
		return err
	}
	s.finishProcesses()
	cycle := s.spawn(s.collectGarbage)
	if err := s.runUntil("a GC cycle", func() bool { return cycle.isDone }); err != nil {
		return err
	}
	report, storedCount := s.runFsck(), uint64(0)
	for _, node := range s.nodes {
		storedCount += uint64(node.store.Stats().BlockCount)
	}
	if report.Damaged || storedCount != placement.MemberCount*report.CheckedBlocks {
		return fmt.Errorf("seed %d: %d copies are stored after convergence, and fsck reports %+v\n%s", s.seed, storedCount, report, s.describeCluster())
	}
	return nil
}

func TestRandomFaultsNeverReduceCopiesAndTheClusterConverges(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) error {
		_, err := runSeed(t, seed)
		return err
	})
}

// runSeeds calls run in parallel for the seeds that the flags select.
func runSeeds(t *testing.T, run func(t *testing.T, seed uint64) error) {
	workerCount := uint64(runtime.GOMAXPROCS(0))
	for worker := range workerCount {
		t.Run(fmt.Sprint("worker-", worker), func(t *testing.T) {
			t.Parallel()
			for offset := worker; offset < *seedCount; offset += workerCount {
				require.NoError(t, run(t, *firstSeed+offset))
			}
		})
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	for seed := range uint64(20) {
		first, _ := runSeed(t, seed)
		second, _ := runSeed(t, seed)
		require.Equal(t, first, second, "seed %d", seed)
	}
}

package simulation

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/testing/racedetector"
)

const (
	defaultSeedCount = 30
	faultStepCount   = 12_000
	// maxRecoveryStepCount bounds the steps in which all splits must end once the faults have stopped.
	maxRecoveryStepCount = 200_000
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "first seed of the simulation")
	seedCount   = flag.Uint64("seeds", defaultSeedCount, "number of seeds to simulate")
	printsTrace = flag.Bool("trace-events", false, "print the events of each run")
)

func TestSplitsKeepTheInvariantsUnderRandomFaults(t *testing.T) {
	defer racedetector.LimitThreads()()
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t.Context(), seed, counts)
			c.runSimulation()
			if *printsTrace {
				t.Log(strings.Join(c.trace, "\n"))
			}
			if c.violation != "" {
				t.Errorf("seed %d, step %d: %s", seed, c.stepCount, c.violation)
			}
		})
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%8d %s", counts[name], name)
	}
	if t.Failed() || *seedCount < defaultSeedCount {
		return
	}
	for _, name := range []string{
		"pruned splits", "splits of children", "adopted cuts", "copies that restarted after the cut", "leader changes in a split", "retries in another shard",
		"chunks that continue a value", "sweeps", "finished purges", "reads after a removal", "raised account versions", "lists", "backups during a split", "restores",
		"refusals with wrong_owner", "refusals with frozen", "refusals with stale_coverage", "refusals with stale_pins",
	} {
		assert.Positive(t, counts[name], name)
	}
}

func selectAny[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newCluster(ctx context.Context, seed uint64, counts map[string]int) *cluster {
	random := rand.New(rand.NewPCG(seed, 0))
	c := &cluster{
		ctx: ctx,
		scheduler: scheduler{
			random: random, lossPercent: selectAny(random, 0, 1, 5), duplicatePercent: selectAny(random, 0, 5, 20), delayPercent: selectAny(random, 2, 10, 30),
		},
		checker: checker{pinEpochs: map[block.Hash]uint64{}, blocksByPage: map[block.Hash]block.List{}, isLostBySplitID: map[uint64]bool{}, counts: counts},
		limits:  selectAny(random, journal.ChunkLimits{KeyCount: 16, ByteCount: 1500}, journal.ChunkLimits{KeyCount: 64, ByteCount: 8192}, journal.ChunkLimits{KeyCount: 512, ByteCount: 1 << 20}),
	}
	first := &clustermap.Map{Version: 1, HistoryID: formatHistoryID(0), FinalizedVersion: api.LatestClusterVersion, Groups: make([]clustermap.Group, 2+random.IntN(2))}
	c.maps = []*clustermap.Map{first}
	for index := range first.ShardCount() {
		initial := newEmptyGroup(index)
		initial.applyCommands(encodeCommand(&journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: &journalpb.History{Id: first.HistoryID, MapVersion: 1}}}))
		c.groups = append(c.groups, initial)
	}
	c.advanceAges(selectAny(random, 1, 2*uint64(journal.IdempotencyRetention/journal.AgeInterval)))
	for index, initial := range c.groups {
		c.groups[index] = newGroup(index, 0, initial.log[len(initial.log)-1:])
	}
	for range 3 + random.IntN(6) {
		c.namespaces = append(c.namespaces, &namespaceRecord{id: random.Uint64()})
	}
	return c
}

func (c *cluster) runSimulation() {
	var stopProcesses context.CancelFunc
	c.ctx, stopProcesses = context.WithCancel(c.ctx)
	defer c.processes.Wait()
	defer stopProcesses()
	workloadContext, stopWorkloads := context.WithCancel(c.ctx)
	defer stopWorkloads()
	c.restartCoordinator()
	c.startWorkloads(workloadContext)
	rates := faultRates{
		crashes: selectAny(c.random, 0, 20, 100), recoveries: selectAny(c.random, 0, 0, 1, 4), restores: selectAny(c.random, 0, 0, 2), aborts: selectAny(c.random, 0, 0, 5),
		repeatedHistories: selectAny(c.random, 0, 50), voterChanges: selectAny(c.random, 0, 10), replications: selectAny(c.random, 10, 500), mapRefreshes: selectAny(c.random, 100, 1000),
	}
	for c.stepCount < faultStepCount && c.violation == "" {
		c.injectFaults(rates)
		c.runBackgroundStep(rates)
	}
	stopWorkloads()
	synctest.Wait()
	c.stopLeftOutGroups()
	c.lossPercent, c.duplicatePercent, c.delayPercent, rates.mapRefreshes = 0, 0, 0, 5000
	for c.violation == "" && !c.hasEndedAllSplits() {
		for _, healed := range c.groups {
			healed.isFirstVoterDown = false
		}
		if c.runBackgroundStep(rates); c.stepCount > faultStepCount+maxRecoveryStepCount {
			c.reportViolation("a split does not end: %s", c.describeSplits())
		}
	}
	if c.violation == "" {
		c.checkFinalState()
	}
}

func (c *cluster) startWorkloads(ctx context.Context) {
	for range 3 {
		c.startWorker(ctx, "writer", selectAny(c.random, 20*time.Millisecond, 300*time.Millisecond), (*worker).editFiles)
	}
	c.startWorker(ctx, "operator", 2*time.Second, (*worker).requestSplit)
	c.startWorker(ctx, "collector", selectAny(c.random, 20*time.Millisecond, time.Second), (*worker).collectGarbage)
	c.startWorker(ctx, "purger", 100*time.Millisecond, (*worker).purgeFile)
	c.startWorker(ctx, "revoker", 100*time.Millisecond, (*worker).revokeMember)
	c.startWorker(ctx, "monitor", 100*time.Millisecond, (*worker).raiseSharedRecords)
	c.startWorker(ctx, "lister", 500*time.Millisecond, (*worker).listNamespaces)
	c.startWorker(ctx, "backup", 500*time.Millisecond, (*worker).createBackup)
}

func (c *cluster) runBackgroundStep(rates faultRates) {
	c.propagateState(rates)
	if c.drawPercent(2) {
		c.advanceWatcher(c.namespaces[c.random.IntN(len(c.namespaces))])
	}
	c.startBackgroundWork()
	synctest.Wait()
	c.runStep()
}

func (c *cluster) hasEndedAllSplits() bool {
	current := c.getMap()
	routes := current.GetRoutes()
	return len(current.PendingSplits) == 0 && !slices.ContainsFunc(routes.ListShards(), func(index int) bool {
		summary := c.groups[index].machine.GetSplitSummary()
		return summary.HasUnfinishedSplit || len(summary.Children) != routes.CountChildren(index) || c.groups[index].checkHistory(current.HistoryID) != nil
	})
}

func (c *cluster) describeSplits() string {
	description := fmt.Sprintf("the map of %s has splits %v and pending splits %v", c.getMap().HistoryID, c.getMap().Splits, c.getMap().PendingSplits)
	for _, described := range c.groups {
		description += fmt.Sprintf("\nshard %d in %s: %v", described.shard, described.machine.History().GetId(), described.getSplitStatus())
	}
	return description
}

package independent

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessera-drive/tessera/internal/base/fault"
)

// splitInterval is the mean time between two splits, so that they meet different faults.
const splitInterval = 8 * time.Second

type splitRecord struct {
	interval
	Namespace string
	Group     int
}

// runSplits gives each watched namespace a group of its own. The other checks cover what a split must preserve.
func (w *workload) runSplits(ctx context.Context, t *testing.T) {
	random := rand.New(rand.NewPCG(*seed, 1<<33))
	for _, namespace := range w.watchedNamespaces {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(random.Int64N(int64(2 * splitInterval)))):
		}
		w.splitShard(t, namespace)
	}
}

func (w *workload) splitShard(t *testing.T, namespace string) {
	start, admin := w.getTime(), w.cluster.newDevice(t, w.cluster.AdminToken)
	group := admin.requireStatus(t, 200, "POST", "/v1/cluster/splits", object{"namespace": namespace}).fields.Group
	w.updateRecord(func(r *record) {
		r.Splits = append(r.Splits, splitRecord{interval{start, w.getTime()}, namespace, group})
	})
	t.Logf("%.1fs: namespace %s was split into group %d", w.getTime().Seconds(), namespace, group)
}

// listSplitScenarios has one scenario for each step of a split. It blocks that step, and applies a fault while the split waits.
func (f *faultInjector) listSplitScenarios() (scenarios []scenario) {
	faults, splitCount := []func(){f.pauseNodes, f.cutPowerOfMinority, f.partitionNodes, f.emptyDisks}, 0
	for _, step := range []string{"reset_import", "import_chunk", "freeze", "cut", "activate", "prune"} {
		scenarios = append(scenarios, scenario{"split interrupted before " + step, func() {
			namespace := f.namespaces[splitCount%len(f.namespaces)]
			splitCount++
			f.setConditions(f.cluster.Nodes, fault.Conditions{BlockedSplitSteps: []string{step}})
			waitForSplit := startTasks(f.t, []func(context.Context){func(context.Context) {
				f.t.Run("split", func(t *testing.T) { f.splitShard(t, namespace) })
			}})
			time.Sleep(time.Second)
			faults[f.random.IntN(len(faults))]()
			f.setConditions(f.cluster.Nodes, fault.Conditions{})
			waitForSplit()
		}})
	}
	return scenarios
}

// checkSplits requires a stable group of its own for each split namespace, and counts the writes that overlapped its split.
func (c *checker) checkSplits() {
	for index, split := range c.record.Splits {
		isInconsistent := func(earlier splitRecord) bool {
			return (earlier.Group == split.Group) != (earlier.Namespace == split.Namespace)
		}
		if c.checkCounts["splits completed"]++; split.Group == 0 || slices.ContainsFunc(c.record.Splits[:index], isInconsistent) {
			c.addViolation("splits", "split %+v follows %+v", split, c.record.Splits[:index])
		}
		for _, write := range c.record.Writes {
			if write.Namespace == split.Namespace && split.overlapsAny([]interval{write.Attempts[0].interval}) {
				c.checkCounts["splits concurrent writes"]++
			}
		}
	}
}

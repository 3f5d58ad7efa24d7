package independent

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// splitInterval is the mean time between two splits, so that they meet different faults.
const splitInterval = 8 * time.Second

// runSplits gives each watched namespace a group of its own. The other checks cover what a split must preserve.
func (w *workload) runSplits(ctx context.Context, t *testing.T) {
	admin, random := w.cluster.newDevice(t, w.cluster.AdminToken), rand.New(rand.NewPCG(*seed, 1<<33))
	var groups []int
	for _, namespace := range w.watchedNamespaces {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(random.Int64N(int64(2 * splitInterval)))):
		}
		group := admin.requireStatus(t, 200, "POST", "/v1/cluster/splits", object{"namespace": namespace}).fields.Group
		require.False(t, group == 0 || slices.Contains(groups, group), "namespace %s is in group %d, and earlier ones in %v", namespace, group, groups)
		groups = append(groups, group)
		t.Logf("%.1fs: namespace %s was split into group %d", w.getTime().Seconds(), namespace, group)
	}
}

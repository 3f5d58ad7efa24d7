package gc

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// cancellingControl cancels each job as soon as it starts.
type cancellingControl struct {
	*agent.Client
	list       controlpb.JobList
	startCount atomic.Int32
}

func (*cancellingControl) Map() *clustermap.Map { return &clustermap.Map{Table: placement.Table{{}}} }

func (c *cancellingControl) ListJobs(context.Context, uint64, string) (*controlpb.JobList, error) {
	return &c.list, nil
}

func (c *cancellingControl) StartJob(_ context.Context, job *controlpb.Job) error {
	job.State = string(api.JobCancelled)
	c.list.Jobs, c.list.Version = append(c.list.Jobs, job), uint64(c.startCount.Add(1))
	return nil
}

func TestCancelledPeriodicCycleIsRepeatedOnlyAfterItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake, runtime := &cancellingControl{}, &node.Runtime{Settings: new(settings.Store), Logger: slog.New(slog.DiscardHandler)}
		go Collector{Control: fake, GetClusterTime: time.Now}.RunPeriodically(t.Context(), runtime, fake, func() bool { return true })
		time.Sleep(23 * time.Hour)
		require.EqualValues(t, 1, fake.startCount.Load())
		time.Sleep(2 * time.Hour)
		require.EqualValues(t, 2, fake.startCount.Load())
	})
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/fsck"
	"github.com/tessera-drive/tessera/internal/gc"
	"github.com/tessera-drive/tessera/internal/rpc"
)

// maxMaintenanceRuns bounds the concurrent GC cycles and checks of one gateway.
const maxMaintenanceRuns = 4

// maintenance holds the state of the GC and fsck endpoints.
type maintenance struct {
	pool     *rpc.Pool
	runCount atomic.Int32
}

func init() {
	registerEndpoint(endpoint{pattern: "POST /v1/gc/runs", access: accessAdministrator, isLongRunning: true, handle: (*Gateway).runGC})
	registerEndpoint(endpoint{pattern: "POST /v1/gc/resume", access: accessAdministrator, handle: (*Gateway).resumeGC})
	registerEndpoint(endpoint{pattern: "POST /v1/fsck", access: accessAdministrator, isLongRunning: true, handle: (*Gateway).runFsck})
}

// admitRun decodes the optional request body into options and calls run within the concurrency limit.
func (m *maintenance) admitRun(call *call, options any, run func() error) error {
	if call.request.ContentLength != 0 {
		if err := call.readJSON(options); err != nil {
			return err
		}
	}
	defer m.runCount.Add(-1)
	if m.runCount.Add(1) > maxMaintenanceRuns {
		return api.NewProblem(api.CodeOverloaded, "this gateway already runs %d GC cycles or checks", maxMaintenanceRuns)
	}
	return run()
}

func (g *Gateway) runGC(ctx context.Context, call *call) error {
	var options api.GCRequest
	return g.maintenance.admitRun(call, &options, func() (err error) {
		gracePeriod := gc.GracePeriod.Get(g.runtime.Settings)
		if options.GracePeriod != "" {
			if gracePeriod, err = time.ParseDuration(options.GracePeriod); err != nil || gracePeriod < 0 {
				return api.NewProblem(api.CodeInvalidRequest, "grace_period %q is not a non-negative duration such as 10m", options.GracePeriod)
			}
		}
		report, err := gc.Collector{Control: g.control, Shards: g.shards, Pool: g.maintenance.pool}.CollectAndCompact(ctx, gracePeriod, options.Quick)
		if errors.Is(err, gc.ErrSuspended) {
			return api.NewProblem(api.CodeInvalidState, "%v", err)
		}
		if err == nil {
			err = g.recordAudit(ctx, call, "gc.run", fmt.Sprint("epoch ", report.Epoch), fmt.Sprint(report.TrashedCopies, " copies trashed"))
		}
		return call.writeResult(report, err)
	})
}

func (g *Gateway) resumeGC(ctx context.Context, call *call) error {
	event := call.identity.NewEvent("gc.resume", "cluster", "")
	if err := g.control.UpdateSettings(ctx, map[string]string{control.GCSuspended.Key: "false"}, event); err != nil {
		return err
	}
	return call.writeNoContent()
}

func (g *Gateway) runFsck(ctx context.Context, call *call) error {
	var options api.FsckRequest
	return g.maintenance.admitRun(call, &options, func() error {
		return call.writeResult(fsck.CheckCluster(ctx, g.control, g.shards, g.maintenance.pool, options))
	})
}

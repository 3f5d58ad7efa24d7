// Package runner runs a workload against a cluster: it starts the cluster and
// the worker processes, injects the workload's faults, and builds the report.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/inject"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/usage"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// A device holds two connections, and more during a stall. These sizes fit a limit of 20,000 descriptors per process.
const (
	devicesPerGateway       = 7500
	devicesPerWorker        = 5000
	savesPerSecondPerWorker = 5000
	startDelay              = 100 * time.Millisecond
)

// Options configures Run.
type Options struct {
	Workload workload.Workload
	Cluster  ClusterOptions
	// WorkerCount is derived from the workload if it is 0.
	WorkerCount      int
	ReadBackFraction float64
	// RepairTimeout is how long after the load a run waits for the repair of a lost storage node.
	RepairTimeout time.Duration
	// ProfileDirectory, if set, receives profiles of the measured interval.
	ProfileDirectory string
}

func (o Options) applyDefaults() Options {
	lastDevice := o.Workload.CountDevices() - 1
	o.RepairTimeout = cmp.Or(o.RepairTimeout, DefaultRepairTimeout)
	o.WorkerCount = cmp.Or(o.WorkerCount, 1+max(lastDevice/devicesPerWorker, int(o.Workload.SumSaveRates())/savesPerSecondPerWorker))
	o.Cluster.NeedsFaultBuild = o.Workload.NeedsFaultBuild()
	if o.Cluster.ManifestPath == "" {
		gatewayCount := max(localcluster.DefaultGatewayCount, 1+lastDevice/devicesPerGateway)
		if siteCount := o.Workload.SiteCount; siteCount > 0 {
			o.Cluster.SiteCount, gatewayCount = siteCount, (gatewayCount+siteCount-1)/siteCount*siteCount
		}
		o.Cluster.GatewayCount = cmp.Or(o.Cluster.GatewayCount, gatewayCount)
		settings := map[string]string{"repair.out_delay": "5s"}
		maps.Copy(settings, o.Cluster.Settings)
		o.Cluster.Settings = settings
	}
	return o
}

// run is the state of one call of Run. Each observer goroutine writes its own fields.
type run struct {
	Options
	cluster         *Cluster
	workers         *workerProcesses
	injector        *inject.Injector
	listedNamespace api.NamespaceID
	// sites has the nodes of each site of the workload.
	sites [][]*localcluster.Node

	roles          map[string]report.RoleUsage
	unrelatedCores float64
	repairSeconds  *float64
	electionCount  *uint64
	// isRepaired is set if no storage node was lost, or every partition was healthy again at the end.
	isRepaired bool
}

// Run executes options.Workload. Violations are in the report, not in the error.
func Run(ctx context.Context, options Options) (_ *report.Report, err error) {
	r := &run{Options: options.applyDefaults()}
	if r.cluster, err = OpenCluster(ctx, r.Cluster); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	if len(r.Workload.Faults) > 0 && !r.cluster.IsLocal() {
		return nil, errRemoteFaults
	}
	if r.sites = r.cluster.ListSites(); r.Workload.SiteCount > 0 && len(r.sites) != r.Workload.SiteCount {
		return nil, fmt.Errorf("the nodes in %s have %d sites, expected site_count %d", r.cluster.ManifestPath, len(r.sites), r.Workload.SiteCount)
	}
	directory, err := os.MkdirTemp(r.Cluster.Directory, "tessera-bench-results-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	setupStart := time.Now()
	if r.workers, err = startWorkers(ctx, r.Options, r.cluster.ManifestPath, directory); err != nil {
		return nil, err
	}
	defer r.workers.killProcesses()
	if err := r.workers.waitUntilReady(); err != nil {
		return nil, err
	}
	slog.Info("devices are connected", "device_count", r.Workload.CountDevices(), "duration", time.Since(setupStart))
	result, err := r.measureLoad(ctx)
	if err != nil {
		return nil, err
	}
	return r.buildReport(ctx, result)
}

func (r *run) measureLoad(ctx context.Context) (result *report.Result, err error) {
	if err := errors.Join(r.prepareListings(ctx), r.captureImages()); err != nil {
		return nil, err
	}
	start, duration := time.Now().Add(startDelay), r.Workload.Duration.Duration()
	origin := start.Add(r.Workload.Warmup.Duration())
	r.injector = &inject.Injector{Cluster: r.cluster.Manifest, Origin: origin, WaitUntilHealthy: r.cluster.waitUntilHealthy}
	if roundTrip := r.Workload.SiteRoundTrip.Duration(); roundTrip > 0 {
		defer func() { err = errors.Join(err, r.injector.SetSiteRoundTrip(nil, 0)) }()
		if err := r.injector.SetSiteRoundTrip(r.sites, roundTrip); err != nil {
			return nil, err
		}
	}
	if err := r.workers.sendStartTime(start); err != nil {
		return nil, err
	}
	SleepUntil(ctx, origin)
	measured, cancel := context.WithDeadline(ctx, origin.Add(duration))
	defer cancel()
	var observers errgroup.Group
	observers.Go(func() error { return r.injectFaults(measured) })
	observers.Go(func() error { r.countElections(ctx, origin.Add(duration)); return nil })
	observers.Go(func() error { r.recordAlarms(measured); return nil })
	observers.Go(func() error { r.measureRepair(ctx, origin.Add(duration)); return nil })
	observers.Go(func() error { r.roles, r.unrelatedCores = usage.Measure(measured, r.newProcessLister()); return nil })
	if r.ProfileDirectory != "" && r.cluster.IsLocal() {
		observers.Go(func() error { profileNodes(ctx, r.cluster.Nodes, duration, r.ProfileDirectory); return nil })
	}
	result, err = r.workers.waitForResult()
	slog.Info("workers have verified their histories", "duration", time.Since(origin)-duration)
	return result, errors.Join(err, observers.Wait())
}

func (r *run) newProcessLister() func() map[int]string {
	isLocal := r.cluster.IsLocal()
	return func() map[int]string {
		roles := map[int]string{}
		if isLocal {
			roles = r.injector.ListProcesses()
		}
		for _, pid := range r.workers.pids {
			roles[pid] = report.WorkerRole
		}
		return roles
	}
}

func (r *run) buildReport(ctx context.Context, result *report.Result) (_ *report.Report, err error) {
	checkedCount := 0
	if r.cluster.IsLocal() && r.isRepaired {
		r.repairCorruptCopies(ctx)
		if checkedCount, err = r.cluster.CheckCopies(result); err != nil {
			return nil, err
		}
	}
	built := report.New(result)
	if !r.isRepaired {
		built.SLOFailures = append(built.SLOFailures, fmt.Sprintf("a lost storage node was not repaired within %v after the load", r.RepairTimeout))
	}
	built.SetUsage(r.roles, r.unrelatedCores)
	built.ElectionCount = r.electionCount
	built.SetFaults(r.injector.ListEvents())
	built.RepairSeconds, built.CheckedBlockCount = r.repairSeconds, checkedCount
	return built, nil
}

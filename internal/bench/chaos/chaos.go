// Package chaos runs random faults against a local cluster under load, with
// garbage collection, purges, shard splits and duplicate content throughout, and checks every promise.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/bench/diskcheck"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/inject"
	"github.com/tessera-drive/tessera/internal/bench/load"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/runner"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/workloads"
)

// DefaultRecoveryTimeout is a suitable Options.RecoveryTimeout.
const DefaultRecoveryTimeout = 90 * time.Second

const (
	defaultSavesPerSecond  = 300
	defaultDurationSeconds = 300
	defaultGatewayCount    = 3
	duplicateFraction      = 0.15
	readsPerSave           = 0.5
	purgesPerSave          = 0.05
	gcCyclePause           = 200 * time.Millisecond
	gcCycleTimeout         = 30 * time.Second
)

// defaultSettings remove every delay that could hide a race.
var defaultSettings = map[string]string{
	"gc.grace_period": "0s", "gc.trash_period": "0s", "purge.enabled": "true", "repair.out_delay": "3s", "scrub.interval": "20s",
}

// Options configures Run.
type Options struct {
	// Workload supplies the load, the duration and the seed. Its faults are ignored.
	Workload workload.Workload
	Cluster  runner.ClusterOptions
	// Scenarios restricts the rounds to some of ListScenarios. Empty allows all.
	Scenarios []string
	// RecoveryTimeout bounds the time from the end of a round until the cluster is healthy.
	RecoveryTimeout time.Duration
	// Defect, if set, is enabled in every node.
	Defect fault.Defect
}

// LoadDefaultWorkload returns the peak workload, scaled to 300 saves per second, for 5 minutes.
func LoadDefaultWorkload() (workload.Workload, error) {
	peak, err := workload.Parse(workloads.Peak)
	peak.Warmup, peak.Duration = 1, defaultDurationSeconds
	return peak.Scale(defaultSavesPerSecond/peak.SumSaveRates(), 1), err
}

// run is the state of one call of Run.
type run struct {
	Options
	cluster      *runner.Cluster
	generator    *load.Generator
	monitor      *diskcheck.Monitor
	injector     *inject.Injector
	violations   []history.Violation
	gcCycleCount atomic.Int64
	// damagedNodes have had a disk error, which they may notice at any later time.
	damagedNodes []*localcluster.Node
	// corruptionTimes holds the last bit flip of each data directory.
	corruptionTimes  map[string]time.Time
	healthCheckCount int
	revocations      revocationChecker
	// removedNodes are kept for their logs.
	removedNodes []*localcluster.Node
}

// Run starts a cluster and tests it until the workload's duration has passed or
// a violation other than of P7 is found. After a violation it keeps the cluster's directory.
func Run(ctx context.Context, options Options) (_ *report.Report, err error) {
	scenarios, err := selectScenarios(options.Scenarios)
	if err != nil {
		return nil, err
	}
	if options.Defect != "" && !slices.Contains(fault.Defects, options.Defect) {
		return nil, fmt.Errorf("defect is %q, expected one of %v", options.Defect, fault.Defects)
	}
	r := &run{Options: options, corruptionTimes: map[string]time.Time{}}
	r.Cluster.Environment = []string{fault.DefectsVariable + "=" + string(options.Defect)}
	r.Cluster.NeedsFaultBuild, r.Cluster.Settings = true, maps.Clone(defaultSettings)
	r.Cluster.GatewayCount = cmp.Or(r.Cluster.GatewayCount, defaultGatewayCount)
	maps.Copy(r.Cluster.Settings, options.Cluster.Settings)
	if r.cluster, err = runner.OpenCluster(ctx, r.Cluster); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()

	r.monitor = diskcheck.NewMonitor(r.cluster.ListDisks())
	r.generator, err = load.New(load.Options{
		Workload: r.Workload, WorkerCount: 1,
		Gateways: r.cluster.Gateways, CAFile: r.cluster.CAFile, AdministratorToken: r.cluster.AdminToken,
		ReadBackFraction: 1, SampledBlockLimit: math.MaxInt, DuplicateFraction: duplicateFraction, OnAcknowledged: r.monitor.AddBlocks,
		ReadsPerSecond: readsPerSave * r.Workload.SumSaveRates(), PurgesPerSecond: purgesPerSave * r.Workload.SumSaveRates(),
	})
	if err != nil {
		return nil, err
	}
	defer r.generator.Close()
	if err := errors.Join(r.generator.SetUp(ctx), r.waitUntilHealthy(ctx)); err != nil {
		return nil, err
	}
	if err := r.runFaultsUnderLoad(ctx, scenarios); err != nil {
		return nil, err
	}
	return r.verifyCluster(ctx)
}

func (r *run) runFaultsUnderLoad(ctx context.Context, scenarios []scenario) error {
	start := time.Now()
	origin := start.Add(r.Workload.Warmup.Duration())
	r.injector = &inject.Injector{Cluster: r.cluster.Manifest, Origin: origin, ModifyDisk: r.monitor.ModifyDisk}
	loadContext, stopLoad := context.WithCancel(ctx)
	monitorContext, stopMonitor := context.WithCancel(ctx)
	var copyViolations []history.Violation
	var background errgroup.Group
	background.Go(func() (err error) { copyViolations, err = r.monitor.Run(monitorContext); return err })
	background.Go(func() error { r.runGCCycles(loadContext, r.cluster.Administrator); return nil })
	gatewayURLs := slices.Clone(r.cluster.Gateways)
	background.Go(func() error {
		return r.revocations.run(loadContext, r.cluster.Administrator, gatewayURLs, r.cluster.CAFile)
	})
	background.Go(func() error { defer stopMonitor(); r.generator.Generate(loadContext, start); return nil })

	runner.SleepUntil(ctx, origin)
	err := r.runRounds(ctx, scenarios, origin.Add(r.Workload.Duration.Duration()))
	stopLoad()
	r.Workload.Duration = min(r.Workload.Duration, workload.Seconds(time.Since(origin).Round(time.Second).Seconds()+1))
	err = errors.Join(err, background.Wait())
	r.violations = slices.Concat(r.violations, copyViolations, r.revocations.listViolations())
	return err
}

// runGCCycles ignores failed cycles, because a fault may abort one.
func (r *run) runGCCycles(ctx context.Context, administrator *client.Client) {
	for runner.SleepUntil(ctx, time.Now().Add(gcCyclePause)) {
		cycleContext, cancel := context.WithTimeout(ctx, gcCycleTimeout)
		if _, err := administrator.RunGC(cycleContext, api.GCRequest{}); err == nil {
			r.gcCycleCount.Add(1)
		} else {
			slog.Debug("GC cycle failed", "error", err)
		}
		cancel()
	}
}

func (r *run) verifyCluster(ctx context.Context) (*report.Report, error) {
	result, err := r.generator.Verify(ctx)
	if err != nil {
		return nil, err
	}
	refs, err := block.UnpackList(result.SampledBlocks)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(r.checkFinalCopies(ctx, refs), r.checkLogs()); err != nil {
		return nil, err
	}
	result.AddViolations(r.violations...)
	result.DurationSeconds = float64(r.Workload.Duration)
	built := report.New(result)
	built.SetFaults(r.injector.ListEvents())
	built.CheckedBlockCount, built.GCCycleCount = len(refs), int(r.gcCycleCount.Load())
	built.RevocationCount, built.HealthCheckCount = r.revocations.checkedCount.Load(), r.healthCheckCount
	r.cluster.KeepsDirectory = r.cluster.KeepsDirectory || built.ViolationCount > 0
	return built, nil
}

// checkFinalCopies requires three intact copies of each of refs. The scrubber has RecoveryTimeout to find flipped bits.
func (r *run) checkFinalCopies(ctx context.Context, refs block.List) error {
	for deadline := time.Now().Add(r.RecoveryTimeout); ; {
		violations, err := diskcheck.CheckCopies(r.cluster.ListDisks(), refs)
		if err != nil || len(violations) == 0 || time.Now().After(deadline) || r.hasViolation() || len(r.damagedNodes) == 0 {
			r.violations = append(r.violations, violations...)
			return err
		}
		if !runner.SleepUntil(ctx, time.Now().Add(3*time.Second)) {
			return ctx.Err()
		}
	}
}

// checkHealthyCluster requires three copies of every acknowledged block, right after the cluster said that it is healthy.
func (r *run) checkHealthyCluster() error {
	var exemptDirectories []string // A flipped bit can hide a record until the scrubber finds it.
	for directory, corruptionTime := range r.corruptionTimes {
		if time.Since(corruptionTime) < r.RecoveryTimeout {
			exemptDirectories = append(exemptDirectories, directory)
		}
	}
	r.healthCheckCount++
	phase, refs := "while the cluster was healthy at "+time.Now().Format(time.StampMilli), r.generator.ListRetainedBlocks()
	violations, err := r.monitor.CheckCurrentCopies(refs, exemptDirectories, phase)
	if err != nil || len(violations) == 0 {
		return err
	}
	// The second scan finds copies that moved during the first. It omits files that were purged meanwhile.
	isRetained := map[block.Ref]bool{}
	for _, ref := range r.generator.ListRetainedBlocks() {
		isRetained[ref] = true
	}
	repeated, err := r.monitor.CheckCurrentCopies(slices.DeleteFunc(refs, func(ref block.Ref) bool { return !isRetained[ref] }), exemptDirectories, phase)
	for _, violation := range repeated {
		if slices.Contains(violations, violation) {
			r.violations = append(r.violations, history.Violation{Promise: history.TruthfulHealth, Detail: violation.Detail})
		}
	}
	return err
}

func (r *run) hasViolation() bool {
	return len(r.violations) > 0 || r.generator.HasSafetyViolation() || r.monitor.HasViolation() || len(r.revocations.listViolations()) > 0
}

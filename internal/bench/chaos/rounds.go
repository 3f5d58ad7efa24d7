package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/inject"
	"github.com/tessera-drive/tessera/internal/bench/runner"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

const (
	statusInterval = 250 * time.Millisecond
	// healthyPollCount consecutive answers are required, because the status lags behind a restart.
	healthyPollCount  = 5
	maxRestartCount   = 3
	gcCompletionDelay = time.Second
)

// diskErrorActions are the faults after which a node may exit to protect its data.
var diskErrorActions = []workload.Action{workload.FailFsync, workload.FullDisk, workload.Corrupt}

func (r *run) runRounds(ctx context.Context, scenarios []scenario, end time.Time) error {
	p := &planner{random: rand.New(rand.NewPCG(r.Workload.Seed, r.Workload.Seed)), cluster: r.cluster.Manifest}
	splits := r.newSplitPlanner()
	for time.Now().Before(end) && !r.hasViolation() && ctx.Err() == nil {
		chosen := scenarios[workload.SampleWeighted(p.random, scenarios, func(s scenario) float64 { return s.weight })]
		planned := chosen.planRound(p)
		slog.Debug("starting round", "scenario", chosen.name)
		waitForSplit := r.startSplit(ctx, splits)
		if err := r.executeRound(ctx, planned); err != nil {
			return err
		}
		recoveryStart := time.Now()
		// P7 does not depend on storage nodes, so their restart does not extend an outage.
		err := r.waitUntilReady(ctx, slices.Concat(r.cluster.ListNodes(node.RoleMetadata), r.cluster.ListNodes(node.RoleGateway)))
		if planned.outageStart > 0 {
			r.generator.Outages.End(time.Now())
		}
		if err == nil {
			err = r.waitUntilHealthy(ctx)
		}
		if hasWaited, splitError := waitForSplit(); splitError != nil && ctx.Err() == nil {
			err = errors.Join(err, fmt.Errorf("the split has not finished: %w", splitError))
		} else if hasWaited && err == nil {
			err = r.waitUntilHealthy(ctx)
		}
		if err != nil {
			r.violations = append(r.violations, history.NewViolation(history.Recovery, "after the %s round that ended at %s: %v",
				chosen.name, recoveryStart.Format(time.StampMilli), err))
		}
		slog.Debug("finished round", "recovery_duration", time.Since(recoveryStart))
	}
	return ctx.Err()
}

func (r *run) executeRound(ctx context.Context, planned round) error {
	for _, fault := range planned.faults {
		if fault.Action == workload.Rollback {
			if err := localcluster.ForEachNode(fault.Nodes, inject.CaptureImage); err != nil {
				return err
			}
		}
		if slices.Contains(diskErrorActions, fault.Action) {
			r.damagedNodes = append(r.damagedNodes, fault.Nodes...)
		}
		if fault.Action == workload.Corrupt {
			r.corruptionTimes[fault.Nodes[0].DataDirectory] = time.Now()
		}
	}
	start := time.Now()
	var group errgroup.Group
	for _, fault := range planned.faults {
		group.Go(func() error {
			runner.SleepUntil(ctx, start.Add(fault.start))
			if err := r.injector.ApplyFault(&fault.Fault); err != nil {
				return err
			}
			runner.SleepUntil(ctx, start.Add(fault.start+fault.duration))
			return r.injector.UndoFault(&fault.Fault)
		})
	}
	if planned.operation != nil {
		group.Go(func() error { return r.runOperation(ctx, *planned.operation) })
	}
	if planned.gcGateway != nil {
		last := planned.faults[len(planned.faults)-1]
		group.Go(func() error {
			return r.runGCCyclesAt(ctx, planned.gcGateway, start.Add(last.start+last.duration+gcCompletionDelay))
		})
	}
	if planned.outageStart > 0 {
		runner.SleepUntil(ctx, start.Add(planned.outageStart))
		r.generator.Outages.Begin(time.Now())
	}
	return group.Wait()
}

func (r *run) runGCCyclesAt(ctx context.Context, gateway *localcluster.Node, end time.Time) error {
	gatewayURL := r.cluster.Gateways[slices.Index(r.cluster.ListNodes(node.RoleGateway), gateway)]
	administrator, err := r.cluster.NewClient(r.cluster.AdminToken, gatewayURL)
	if err != nil {
		return err
	}
	defer administrator.Close()
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	r.runGCCycles(ctx, administrator)
	return nil
}

// waitUntilReady waits for each of nodes. Like a service manager, it restarts one
// that exits after a disk error. Any other exit is an error.
func (r *run) waitUntilReady(ctx context.Context, nodes []*localcluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, r.RecoveryTimeout)
	defer cancel()
	return localcluster.ForEachNode(nodes, func(member *localcluster.Node) error {
		for restartCount := 0; ; restartCount++ {
			err := member.WaitUntilReady(ctx)
			if err == nil || member.IsRunning() || restartCount == maxRestartCount || !slices.Contains(r.damagedNodes, member) {
				return err
			}
			slog.Debug("restarting a node after a disk error", "error", err)
			if err := member.Start(); err != nil {
				return err
			}
		}
	})
}

func (r *run) waitUntilHealthy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.RecoveryTimeout)
	defer cancel()
	var lastError error
	areCopiesChecked := false
	for healthyCount := 0; healthyCount < healthyPollCount; healthyCount++ {
		if err := r.waitUntilReady(ctx, r.cluster.Nodes); err != nil {
			return errors.Join(err, lastError)
		}
		if status, err := r.cluster.Administrator.GetCluster(ctx); err != nil {
			healthyCount, lastError = -1, err
		} else if index := slices.IndexFunc(status.Alarms, func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmLostBlocks }); index >= 0 {
			return errors.New(status.Alarms[index].Message) // No round exceeds the faults that the block store tolerates.
		} else if !status.Healthy {
			healthyCount, lastError = -1, fmt.Errorf("partitions %+v, alarms %v, unhealthy groups %+v", status.Partitions, status.Alarms,
				slices.DeleteFunc(status.Groups, func(group api.Group) bool { return group.Healthy }))
		} else if !areCopiesChecked && r.injector != nil {
			areCopiesChecked = true
			if err := r.checkHealthyCluster(); err != nil {
				return err
			}
		}
		if !runner.SleepUntil(ctx, time.Now().Add(statusInterval)) {
			return fmt.Errorf("the cluster is not healthy after %v: %w", r.RecoveryTimeout, lastError)
		}
	}
	return nil
}

// checkLogs reports crashes that a restart has hidden.
func (r *run) checkLogs() error {
	for _, member := range slices.Concat(r.cluster.Nodes, r.removedNodes) {
		log, err := os.ReadFile(member.LogFile)
		if err != nil {
			return err
		}
		for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "panic serving", "fatal error: "} {
			if _, trace, isFound := strings.Cut(string(log), marker); isFound {
				r.violations = append(r.violations, history.NewViolation(history.Recovery, "node %s: %s%.600s", member.ID, marker, trace))
			}
		}
	}
	return nil
}

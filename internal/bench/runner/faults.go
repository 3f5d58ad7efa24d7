package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/inject"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

var errRemoteFaults = errors.New("the workload has faults, but the cluster's nodes are not processes on this machine")

func isStorageFault(fault workload.Fault, actions ...workload.Action) bool {
	return matchesRole(fault, node.RoleStorage) && (fault.Count > 0 || fault.Site != nil) && slices.Contains(actions, fault.Action)
}

func matchesRole(fault workload.Fault, role node.Role) bool {
	return fault.Role == "" || fault.Role == string(role)
}

// captureImages makes the state after setup the target of each rollback.
func (r *run) captureImages() error {
	for _, fault := range r.Workload.Faults {
		if fault.Action == workload.Rollback {
			if err := localcluster.ForEachNode(r.cluster.ListNodes(node.Role(fault.Role)), inject.CaptureImage); err != nil {
				return err
			}
		}
	}
	return nil
}

// faultStep is the start or the end of a fault.
type faultStep struct {
	at      workload.Seconds
	spec    workload.Fault
	fault   *inject.Fault
	isStart bool
}

func listFaultSteps(specs []workload.Fault) []faultStep {
	var steps []faultStep
	for _, spec := range specs {
		fault := &inject.Fault{
			Action: spec.Action, PeerRole: node.Role(spec.PeerRole), Period: spec.Period.Duration(), StopDuration: spec.StopDuration.Duration(),
			ReadDelay: spec.ReadDelay.Duration(), SyncDelay: spec.SyncDelay.Duration(), WriteBytesPerSecond: spec.WriteBytesPerSecond,
		}
		fault.Link.Delay, fault.Link.LossFraction, fault.Link.BytesPerSecond = spec.Delay.Duration(), spec.LossFraction, spec.BytesPerSecond
		steps = append(steps, faultStep{spec.At, spec, fault, true})
		if spec.RecoverAfter != nil {
			steps = append(steps, faultStep{spec.At + *spec.RecoverAfter, spec, fault, false})
		}
	}
	slices.SortStableFunc(steps, func(a, b faultStep) int { return cmp.Compare(a.at, b.at) })
	return steps
}

// injectFaults runs the workload's faults. When ctx ends, it starts no more and does the pending recoveries at once.
func (r *run) injectFaults(ctx context.Context) error {
	// activeCounts has a key for every node that has had a fault.
	activeCounts := map[string]int{}
	for _, step := range listFaultSteps(r.Workload.Faults) {
		isDue := SleepUntil(ctx, r.injector.Origin.Add(step.at.Duration()))
		runStep, increment := r.injector.UndoFault, -1
		if step.isStart && isDue {
			var err error
			if step.fault.Nodes, err = r.selectTargets(context.WithoutCancel(ctx), step.spec, activeCounts); err != nil {
				return fmt.Errorf("choose the nodes of the fault at %v s: %w", step.at, err)
			}
			step.fault.RunListings = func(ctx context.Context) error { return r.runListings(ctx, step.spec.DeviceCount) }
			runStep, increment = r.injector.ApplyFault, 1
		}
		if len(step.fault.Nodes) == 0 {
			continue
		}
		if err := runStep(step.fault); err != nil {
			return err
		}
		for _, member := range step.fault.Nodes {
			activeCounts[member.ID] += increment
		}
	}
	return nil
}

func (r *run) selectTargets(ctx context.Context, spec workload.Fault, activeCounts map[string]int) ([]*localcluster.Node, error) {
	if spec.Site != nil {
		return slices.DeleteFunc(slices.Clone(r.sites[*spec.Site]), func(member *localcluster.Node) bool { return !matchesRole(spec, member.Role) }), nil
	}
	scores, err := r.scoreNodes(ctx, node.Role(spec.Role), activeCounts)
	return chooseNodes(r.cluster.ListNodes(node.Role(spec.Role)), spec.Count, activeCounts, scores), err
}

// chooseNodes returns up to count candidates: those with the fewest active faults, and then the highest scores.
func chooseNodes(candidates []*localcluster.Node, count int, activeCounts, scores map[string]int) []*localcluster.Node {
	slices.SortStableFunc(candidates, func(a, b *localcluster.Node) int {
		return cmp.Or(cmp.Compare(activeCounts[a.ID], activeCounts[b.ID]), cmp.Compare(scores[b.ID], scores[a.ID]))
	})
	return candidates[:min(count, len(candidates))]
}

// scoreNodes counts the groups that each metadata node leads, or the partitions that each storage node shares with earlier targets.
func (r *run) scoreNodes(ctx context.Context, role node.Role, earlierTargets map[string]int) (map[string]int, error) {
	scores := map[string]int{}
	switch {
	case role == node.RoleMetadata:
		status, err := r.cluster.Administrator.GetCluster(ctx)
		for _, group := range status.Groups {
			scores[group.Leader]++
		}
		return scores, err
	case role == node.RoleStorage && len(earlierTargets) > 0:
		partitions, err := r.cluster.Administrator.ListPartitions(ctx)
		return countSharedPartitions(partitions, earlierTargets), err
	}
	return scores, nil
}

func countSharedPartitions(partitions []api.Partition, earlierTargets map[string]int) map[string]int {
	counts := map[string]int{}
	for _, partition := range partitions {
		if slices.ContainsFunc(partition.Members, func(nodeID string) bool { _, isTarget := earlierTargets[nodeID]; return isTarget }) {
			for _, nodeID := range partition.Members {
				counts[nodeID]++
			}
		}
	}
	return counts
}

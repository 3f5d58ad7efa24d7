package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// MaxParallelCount bounds the downloads of one backup.
	MaxParallelCount = 32
	// Replicas are drawn at random, so several downloads for each node leave few of them idle.
	downloadsPerNode = 3
)

// Control is the part of *agent.Client that a Relay uses.
type Control interface {
	Refresh(ctx context.Context) (*clustermap.Map, error)
}

// Relay passes exports from the metadata nodes to a client. It keeps no state.
type Relay struct {
	ClusterID string
	Pool      *rpc.Pool
	Control   Control
}

// PlanBackup describes a new backup.
func (r Relay) PlanBackup(ctx context.Context, startTime time.Time) (api.BackupPlan, error) {
	current, err := r.Control.Refresh(ctx)
	if err != nil {
		return api.BackupPlan{}, err
	}
	return api.BackupPlan{
		BackupID: rand.Text(), ClusterID: r.ClusterID, HistoryID: formatPlanHistory(current.HistoryID, len(current.Splits)),
		StartTime: startTime.UTC(), GroupCount: len(current.Groups),
		ParallelCount: min(downloadsPerNode*len(current.ListNodes(clustermap.RoleMetadata)), MaxParallelCount),
	}, nil
}

// WriteFile writes the whole backup of plan to output, one group at a time.
func (r Relay) WriteFile(ctx context.Context, output io.Writer, plan api.BackupPlan) error {
	return writeFile(output, makeHeader(plan), func(group uint32) error { return r.WriteGroup(ctx, output, plan.HistoryID, group) })
}

// WriteGroup writes the frame of group to output, from one linearizable snapshot of any voter, so
// a change of leader does not affect it. It fails unless the history is historyID before and after the snapshot is taken,
// and the shard has the splits of the plan with that ID. A group that held no namespace at the time of the plan is written as empty.
func (r Relay) WriteGroup(ctx context.Context, output io.Writer, historyID string, group uint32) error {
	current, err := r.ReadMap(ctx, historyID)
	if err != nil {
		return err
	}
	if int(group) >= len(current.Groups) {
		return api.NewProblem(api.CodeNotFound, "group %d is not among the cluster's %d groups", group, len(current.Groups))
	}
	request := &backuppb.ExportRequest{Group: group}
	if shard := int(group) - 1; group != clustermap.ControlGroupID && current.GetClusterVersion() >= clustermap.SplitsClusterVersion {
		_, splitCount := parsePlanHistory(historyID)
		routes := current.GetRoutes()
		if routes.Splits = routes.Splits[:splitCount]; !routes.IsRouted(shard) {
			return writeGroup(output, group, kv.NewMemory(), func(int) error { return nil })
		}
		origin, _ := routes.FindOrigin(shard)
		request.HistoryId, request.ChildCount, request.SplitId = current.HistoryID, uint32(routes.CountChildren(shard)), origin.ID
	}
	voters := slices.Clone(current.Groups[group].Voters)
	mathrand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	var failures error
	for _, nodeID := range slices.DeleteFunc(voters, func(id string) bool { return !current.IsUp(id) }) {
		hasBegun := false
		err := rpc.Stream(ctx, r.Pool, current.Nodes[nodeID].Address, methodExport, request, func(piece *rpc.Bytes) error {
			if !hasBegun {
				if _, err := r.ReadMap(ctx, historyID); err != nil {
					return err
				}
			}
			hasBegun = true
			_, err := output.Write(*piece)
			return err
		})
		if err == nil || hasBegun {
			return err
		}
		if rpc.GetCode(err) == rpc.FailedPrecondition {
			return api.NewProblem(api.CodeHistoryMismatch, "group %d has split since the backup began; begin another", group)
		}
		failures = errors.Join(failures, err)
	}
	return rpc.Errorf(rpc.Unavailable, "no voter of group %d began its export: %v", group, failures)
}

// ReadMap returns the current map, unless its history differs from historyID, which may be that of a plan.
func (r Relay) ReadMap(ctx context.Context, historyID string) (*clustermap.Map, error) {
	current, err := r.Control.Refresh(ctx)
	if plannedID, splitCount := parsePlanHistory(historyID); err == nil && (current.HistoryID != plannedID || splitCount > len(current.Splits)) {
		return nil, api.NewProblem(api.CodeHistoryMismatch, "the backup belongs to history %q, and the current history is %q; begin another", historyID, current.HistoryID)
	}
	return current, err
}

// Package resharding changes the set of shards, on the leader of the control group. The Coordinator takes each
// pending split of the cluster map to its end, and the Balancer starts splits and moves groups by load.
//
// Both keep all durable state in the map and in the shards, and every step is idempotent, so any leader can
// continue. The parent's leader performs the split itself; see docs/contributors/shard-routing.md.
package resharding

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	stepInterval = 100 * time.Millisecond
	// stepTimeout exceeds an election.
	stepTimeout = 5 * time.Second
	// A split is aborted once its child has not answered for childTimeout, because its parent logs changes meanwhile.
	childTimeout = 5 * time.Minute
	// removalTimeout replaces childTimeout while an initial voter of the child is being removed. The child may need that
	// voter to elect its first leader, and the removal waits for the child.
	removalTimeout = 3 * stepTimeout
	// A step that keeps failing is logged once in each warningInterval.
	warningInterval = 10 * time.Second
)

var (
	errNotLeader      = rpc.Errorf(rpc.NotLeader, "this node does not lead the control group")
	errUnknownRoutes  = errors.New("not every shard has reported its splits in this history")
	errUnfinishedStep = errors.New("the split is not finished")
)

// Control is the part of *agent.Client that the package uses.
type Control interface {
	Map() *clustermap.Map
	Refresh(ctx context.Context) (*clustermap.Map, error)
	UpdateMap(ctx context.Context, update *controlpb.MapUpdate, events ...*accounts.AuditEvent) error
}

// Shards is the part of *shard.Client that a Coordinator uses.
type Shards interface {
	ReadSplitStatus(ctx context.Context, shard int, historyID string) (*journalpb.SplitStatus, error)
	BeginSplit(ctx context.Context, historyID string, split routing.Split) (*journalpb.SplitStatus, error)
	AbortSplit(ctx context.Context, historyID string, split routing.Split) (*journalpb.SplitStatus, error)
	ResetImport(ctx context.Context, historyID string, record *journalpb.ChildRecord, attempt uint64) (*journalpb.SplitStatus, error)
}

// Coordinator keeps the routes of the map equal to the child records of the shards.
type Coordinator struct {
	Control Control
	Shards  Shards
	// FlushOutbox is audit.Relay.FlushOutbox.
	FlushOutbox func(ctx context.Context, shard int) error
	// CountGroups returns the number of groups that the metadata nodes have, which may exceed that of a recovered map.
	// absentNodeID names one of those nodes that has not answered, or is empty.
	CountGroups func(ctx context.Context) (groupCount int, absentNodeID string)
	Space       *SpaceGuard
	IsLeader    func() bool
	Logger      *slog.Logger

	// verifiedHistoryID names the last history whose map is known to have had every child record.
	verifiedHistoryID atomic.Value
	// countedHistoryID names the last history whose map is known to have had the groups of every metadata node.
	countedHistoryID atomic.Value
}

// Run works while IsLeader reports true, until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { c.maintainUnusedGroups(ctx) })
	var runningSplits sync.Map
	for wait.Sleep(ctx, stepInterval) == nil {
		if !c.IsLeader() || c.verifyRoutes(ctx) != nil {
			continue
		}
		for _, split := range c.Control.Map().PendingSplits {
			if _, isRunning := runningSplits.LoadOrStore(split, true); !isRunning {
				tasks.Go(func() {
					defer runningSplits.Delete(split)
					c.runSplit(ctx, split)
				})
			}
		}
	}
}

func (c *Coordinator) hasVerifiedRoutes(current *clustermap.Map) bool {
	return !mayHaveLostSplits(current) || c.verifiedHistoryID.Load() == current.HistoryID
}

func mayHaveLostSplits(current *clustermap.Map) bool {
	return current.GetHistoryNumber() > 0 && current.GetClusterVersion() >= clustermap.SplitsClusterVersion
}

// verifyRoutes adds the groups and the splits that a forced recovery of the control group has lost.
// Until it has succeeded no split starts, because that could choose a group that holds namespaces.
func (c *Coordinator) verifyRoutes(ctx context.Context) error {
	current := c.Control.Map()
	if c.hasVerifiedRoutes(current) {
		return nil
	}
	historyID := current.HistoryID
	if _, err := c.addLostGroups(ctx, current); err != nil {
		return err
	}
	// Each published child extends the list.
	for index := 0; index < len(c.Control.Map().GetRoutes().ListShards()); index++ {
		parent := c.Control.Map().GetRoutes().ListShards()[index]
		readContext, cancel := context.WithTimeout(ctx, stepTimeout)
		status, err := c.Shards.ReadSplitStatus(readContext, parent, historyID)
		if cancel(); err == nil {
			err = c.publishChildren(ctx, historyID, parent, status)
		}
		if err != nil {
			return err
		}
	}
	c.verifiedHistoryID.Store(historyID)
	return nil
}

// updateMap returns once the local map has the update, which fails unless the history is historyID.
func (c *Coordinator) updateMap(ctx context.Context, historyID string, update *controlpb.MapUpdate, events ...*accounts.AuditEvent) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	update.HistoryId = historyID
	if err := c.Control.UpdateMap(ctx, update, events...); err != nil {
		return err
	}
	_, err := c.Control.Refresh(ctx)
	return err
}

func (c *Coordinator) publishChildren(ctx context.Context, historyID string, parent int, status *journalpb.SplitStatus) error {
	for _, split := range shard.DecodeChildren(parent, status.GetChildren()) {
		if slices.Contains(c.Control.Map().Splits, split) {
			continue
		}
		if err := c.updateMap(ctx, historyID, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_PublishSplit{PublishSplit: clustermap.EncodeSplit(split)}}); err != nil {
			return err
		}
	}
	return nil
}

// runSplit returns when split is no longer pending, or this node no longer leads.
func (c *Coordinator) runSplit(ctx context.Context, split routing.Split) {
	logger := c.Logger.With("split_id", split.ID, "parent_group", split.Parent+1, "child_group", split.Child+1)
	childAnswerTime, warningTime := time.Now(), time.Now()
	var spaceError error
	var spaceCheckTime time.Time
	for c.IsLeader() && slices.Contains(c.Control.Map().PendingSplits, split) {
		timeout := getChildTimeout(c.Control.Map(), split)
		if time.Since(childAnswerTime) > timeout/2 && c.probeChild(ctx, split) {
			childAnswerTime = time.Now()
		}
		if current := c.Control.Map(); spaceError == nil && split.Child < current.ShardCount() && time.Since(spaceCheckTime) >= spaceCheckInterval {
			spaceError = c.Space.checkSpace(ctx, split, current.Groups[split.Child+1].Voters, 0)
			spaceCheckTime = time.Now()
		}
		err := c.advanceSplit(ctx, split, spaceError != nil || time.Since(childAnswerTime) > timeout)
		if err == nil {
			logger.Info("split ended", "is_abandoned", !slices.Contains(c.Control.Map().Splits, split), "lack_of_space", spaceError)
			return
		}
		if wait.Sleep(ctx, stepInterval) != nil {
			return
		}
		if !errors.Is(err, errUnfinishedStep) && time.Since(warningTime) > warningInterval {
			logger.Warn("a step of a split failed and will be retried", "error", err)
			warningTime = time.Now()
		}
	}
}

func getChildTimeout(current *clustermap.Map, split routing.Split) time.Duration {
	isLeaving := func(nodeID string) bool {
		member := current.Nodes[nodeID]
		return member == nil || member.IsDraining || member.State == placement.Removed
	}
	if split.Child < current.ShardCount() && slices.ContainsFunc(current.Groups[split.Child+1].InitialVoters, isLeaving) {
		return removalTimeout
	}
	return childTimeout
}

func (c *Coordinator) probeChild(ctx context.Context, split routing.Split) bool {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err := c.Shards.ReadSplitStatus(ctx, split.Child, "")
	return err == nil
}

// advanceSplit returns nil once it has removed split from the pending ones.
func (c *Coordinator) advanceSplit(ctx context.Context, split routing.Split, shouldAbort bool) error {
	current := c.Control.Map()
	if !c.hasVerifiedRoutes(current) {
		return errUnknownRoutes
	}
	status, isAborted, err := c.beginOrAbort(ctx, current, split, shouldAbort)
	if err != nil {
		return err
	}
	if err := c.publishChildren(ctx, current.HistoryID, split.Parent, status); err != nil {
		return err
	}
	if status.FindSplit(split.ID) != nil || !status.IsCut(split.ID) && !isAborted {
		return errUnfinishedStep
	}
	// After the split, a gateway looks for the audit records of its namespaces only in the child.
	if status.IsCut(split.ID) {
		if err := c.FlushOutbox(ctx, split.Parent); err != nil {
			return fmt.Errorf("flush the audit outbox of the parent: %w", err)
		}
	}
	return c.updateMap(ctx, current.HistoryID, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_FinishedSplitId{FinishedSplitId: split.ID}})
}

func (c *Coordinator) beginOrAbort(ctx context.Context, current *clustermap.Map, split routing.Split, shouldAbort bool) (status *journalpb.SplitStatus, isAborted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if !shouldAbort {
		if status, err = c.Shards.BeginSplit(ctx, current.HistoryID, split); api.GetCode(err) != api.CodeInvalidState {
			return status, false, err
		}
		c.Logger.Warn("a shard has refused a split", "split_id", split.ID, "parent_group", split.Parent+1, "error", err)
	}
	status, err = c.Shards.AbortSplit(ctx, current.HistoryID, split)
	return status, true, err
}

// StartSplit returns once the map has a split with the parent and the range of requested. It gives
// rpc.AlreadyExists while another split involves that parent. Only a split by load has a childPlacement.
func (c *Coordinator) StartSplit(ctx context.Context, requested routing.Split, childPlacement *controlpb.Group, events ...*accounts.AuditEvent) error {
	current := c.Control.Map()
	if !c.hasVerifiedRoutes(current) {
		return rpc.Errorf(rpc.Unavailable, "%v", errUnknownRoutes)
	}
	if absentNodeID, err := c.addLostGroups(ctx, current); err != nil {
		return err
	} else if absentNodeID != "" {
		return rpc.Errorf(rpc.Overloaded, "cannot split while metadata node %q is down, because it may hold a group that a "+
			"forced recovery has lost; start that node, or remove it", absentNodeID)
	}
	if err := c.Space.checkStart(ctx, requested, slices.Concat(current.Groups[requested.Parent+1].Voters, childPlacement.GetVoters())); err != nil {
		return err
	}
	update := &controlpb.MapUpdate_StartSplit{StartSplit: clustermap.EncodeSplit(requested)}
	return c.updateMap(ctx, current.HistoryID, &controlpb.MapUpdate{Update: update, ChildPlacement: childPlacement}, events...)
}

// IsolateNamespace serves control.MethodIsolateNamespace. It returns the finished split that has given the namespace a shard of its own.
func (c *Coordinator) IsolateNamespace(ctx context.Context, request *controlpb.IsolateRequest) (*controlpb.Split, error) {
	namespace, startedHistoryID := request.Namespace, ""
	if _, err := c.Control.Refresh(ctx); err != nil {
		return nil, err
	}
	for c.IsLeader() {
		current := c.Control.Map()
		owner := current.GetRoutes().FindShard(namespace)
		origin, isChild := current.GetRoutes().FindOrigin(owner)
		switch _, isPending := current.FindPendingSplit(owner); {
		case isPending:
		case isChild && origin.First == origin.Last:
			return clustermap.EncodeSplit(origin), nil
		case startedHistoryID == current.HistoryID:
			return nil, rpc.Errorf(rpc.FailedPrecondition, "the split of group %d was abandoned, and changed nothing; the log of the control group's leader has the reason", owner+1)
		default:
			err := c.StartSplit(ctx, routing.Split{Parent: owner, First: namespace, Last: namespace}, nil, request.AuditEvents...)
			if code := rpc.GetCode(err); err == nil {
				startedHistoryID = current.HistoryID
			} else if code != rpc.AlreadyExists && code != rpc.Unavailable {
				return nil, err
			}
		}
		if err := wait.Sleep(ctx, stepInterval); err != nil {
			return nil, err
		}
	}
	return nil, errNotLeader
}

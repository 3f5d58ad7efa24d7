package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// HeartbeatTimeout plus followerReadTimeout is below the 5 s within which a revocation must
	// reach a gateway.
	HeartbeatTimeout    = 2500 * time.Millisecond
	followerReadTimeout = 500 * time.Millisecond
	statsInterval       = 500 * time.Millisecond
)

// AddStatsSource registers a function that fills in its part of the node's statistics about once
// per second. It must not block, because it runs on the heartbeat goroutine.
func (c *Client) AddStatsSource(source func(*control.NodeStats)) {
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	c.statsSources = append(c.statsSources, source)
}

// ReportReconciled reports that this member holds the union of the partition's holders at version.
// It does not block; the report is batched and retried.
func (c *Client) ReportReconciled(partition placement.PartitionID, version uint64) {
	c.addReport(&controlpb.PartitionReport{Partition: uint32(partition), Version: version})
}

// ReportEmpty reports that this former member holds no block of the partition at version.
// It does not block; the report is batched and retried.
func (c *Client) ReportEmpty(partition placement.PartitionID, version uint64) {
	c.addReport(&controlpb.PartitionReport{Partition: uint32(partition), Version: version, IsEmpty: true})
}

// ReportCopied reports that this incoming holder has a small backlog in the partition at version.
// It does not block; the report is batched and retried.
func (c *Client) ReportCopied(partition placement.PartitionID, version uint64) {
	c.addReport(&controlpb.PartitionReport{Partition: uint32(partition), Version: version, IsCopied: true})
}

func (c *Client) addReport(report *controlpb.PartitionReport) {
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	if partition := placement.PartitionID(report.Partition); report.Version >= c.pendingReports[partition].GetVersion() {
		c.pendingReports[partition] = report
		wait.SendSignal(c.reportAdded)
	}
}

// sendReports sends the pending reports and forgets those that the leader has committed.
func (c *Client) sendReports(ctx context.Context) {
	defer wait.SleepUntil(ctx, time.Now().Add(control.MinHeartbeatInterval))
	c.reportMutex.Lock()
	sent := maps.Clone(c.pendingReports)
	c.reportMutex.Unlock()
	if len(sent) == 0 {
		return
	}
	c.RaiseMapFloor(func(floor *clustermap.Map) bool {
		for partition, report := range sent {
			if floor.Table[partition].Version < report.Version {
				return false
			}
		}
		return true
	})
	batch := &controlpb.ReportBatch{NodeId: c.runtime.NodeID, Incarnation: c.incarnation, Reports: slices.Collect(maps.Values(sent))}
	if err := c.UpdateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Reports{Reports: batch}}); err != nil {
		wait.SendSignal(c.reportAdded)
		return
	}
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	maps.DeleteFunc(c.pendingReports, func(partition placement.PartitionID, report *controlpb.PartitionReport) bool {
		return sent[partition] == report
	})
}

func (c *Client) getDiskState() *controlpb.DiskState {
	if disk := c.runtime.Disk.GetState(); disk.ID != 0 {
		return &controlpb.DiskState{Id: disk.ID, StartGeneration: disk.OpenedGeneration + 1, Generation: disk.Generation}
	}
	return nil
}

func (c *Client) collectStats() *control.NodeStats {
	c.reportMutex.Lock()
	sources := c.statsSources
	c.reportMutex.Unlock()
	stats := &control.NodeStats{SupportedVersion: api.LatestClusterVersion, DirectoryVersion: c.runtime.DirectoryVersion.Get()}
	stats.Disk = c.getDiskState()
	for _, source := range sources {
		source(stats)
	}
	c.reportIgnoredSite(stats)
	return stats
}

// reportIgnoredSite raises an alarm if this process is registered without its site.
func (c *Client) reportIgnoredSite(stats *control.NodeStats) {
	current := c.Map()
	if self := current.Nodes[c.runtime.NodeID]; self == nil || self.Incarnation != c.incarnation || self.Site == c.runtime.Site {
		return
	}
	reason := "it conflicts with the labels of other nodes; restart the node for the details"
	if current.GetClusterVersion() < clustermap.SitesClusterVersion {
		reason = "it takes effect after `tessera cluster finalize`"
	}
	stats.Alarms = append(stats.Alarms, fmt.Sprintf("--site %s is ignored, because %s", c.runtime.Site, reason))
}

// SetHeartbeatsSuspended stops or resumes heartbeats. Without them the node is marked down, and later out.
func (c *Client) SetHeartbeatsSuspended(isSuspended bool) {
	c.areHeartbeatsSuspended.Store(isSuspended)
}

func (c *Client) sendHeartbeats(ctx context.Context) error {
	var stats *control.NodeStats
	var statsTime time.Time
	isFailing := false
	for ctx.Err() == nil {
		startTime := time.Now()
		if c.areHeartbeatsSuspended.Load() {
			wait.SleepUntil(ctx, startTime.Add(control.HeartbeatHoldTime))
			continue
		}
		if startTime.Sub(statsTime) >= statsInterval {
			stats, statsTime = c.collectStats(), startTime
		}
		err := c.sendHeartbeat(ctx, stats)
		if rpc.GetCode(err) == rpc.FailedPrecondition {
			return fmt.Errorf("register node %q: %w", c.runtime.NodeID, err)
		}
		if err != nil && ctx.Err() == nil {
			if !isFailing {
				c.runtime.Logger.Warn("heartbeats to the control group are failing", "error", err)
			}
			if c.runtime.Role == node.RoleGateway {
				c.readFromAnyReplica(ctx)
			}
		}
		isFailing = err != nil
		wait.SleepUntil(ctx, startTime.Add(control.MinHeartbeatInterval))
	}
	return nil
}

func (c *Client) sendHeartbeat(ctx context.Context, stats *control.NodeStats) error {
	ctx, cancel := context.WithTimeout(ctx, HeartbeatTimeout)
	defer cancel()
	heartbeat := &controlpb.Heartbeat{
		Node: &controlpb.Node{
			Id: c.runtime.NodeID, Role: string(c.runtime.Role), Address: c.runtime.Address, Url: c.runtime.URL, Domain: c.runtime.Domain,
			Site: c.runtime.Site, Host: c.runtime.Host, Weight: c.runtime.Weight, DiskBytes: c.runtime.DiskBytes, Incarnation: c.incarnation, IsFull: stats.IsFull,
		},
		Position: c.getPosition(), Stats: stats,
	}
	heartbeat.IsAnnounced = heartbeat.Position.HistoryId != "" && heartbeat.Position.HistoryId == c.announcedHistoryID.Load()
	if !c.Accounts.HasLoaded() {
		heartbeat.Position.AccountVersion = nil
	}
	var changes controlpb.Changes
	if err := c.router.Poll(ctx, control.GroupID, control.HeartbeatHoldTime, control.MethodHeartbeat, heartbeat, control.ChangesReply{Changes: &changes}); err != nil {
		return err
	}
	return c.applyChanges(&changes)
}

// readFromAnyReplica updates the caches of a node that reaches a follower but not the leader, and
// reports whether it did. The read is linearizable. A gateway also reads through nodes without a replica.
func (c *Client) readFromAnyReplica(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, followerReadTimeout)
	defer cancel()
	var reads sync.WaitGroup
	var isAnswered atomic.Bool
	for _, address := range c.ListGroupAddresses(control.GroupID) {
		reads.Go(func() {
			if c.readChanges(ctx, address, control.MethodReadChanges) == nil || (c.runtime.Role == node.RoleGateway && c.readChanges(ctx, address, control.MethodRelayChanges) == nil) {
				isAnswered.Store(true)
				cancel()
			}
		})
	}
	reads.Wait()
	return isAnswered.Load()
}

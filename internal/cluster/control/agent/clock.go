package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

const (
	clockSampleInterval = time.Second
	// A storage node stores no time, so it compares its clock only for the alarm.
	storageClockSampleInterval = 30 * time.Second
	// clockRetryInterval applies while the node has fewer than clock.MinPeerCount samples.
	clockRetryInterval = 100 * time.Millisecond
	clockSampleTimeout = time.Second
)

// compareClocks samples the clocks of other metadata nodes until ctx ends.
func (c *Client) compareClocks(ctx context.Context) error {
	c.AddStatsSource(func(stats *control.NodeStats) {
		if skew := c.Clock.GetSkew(); skew.Abs() > clock.MaxSkew && c.Clock.CountPeers() >= clock.MinPeerCount {
			stats.Alarms = append(stats.Alarms, fmt.Sprintf("its clock differs from the cluster's time by %+.0f s; check its time service", skew.Seconds()))
		}
	})
	for {
		interval, isComplete := clockSampleInterval, c.sampleClocks(ctx) || c.Clock.CountPeers() >= clock.MinPeerCount
		if c.runtime.Role == node.RoleStorage && isComplete {
			interval = storageClockSampleInterval
		} else if c.runtime.Role != node.RoleStorage && !isComplete {
			interval = clockRetryInterval
		}
		if wait.Sleep(ctx, interval) != nil {
			return nil
		}
	}
}

// sampleClocks uses each answer as it arrives, so that an unreachable node delays none.
func (c *Client) sampleClocks(ctx context.Context) (haveAllAnswered bool) {
	var hasFailed atomic.Bool
	ctx, cancel := context.WithTimeout(ctx, clockSampleTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	samplesByNode := map[string]clock.Sample{}
	for _, address := range c.listClockAddresses() {
		calls.Go(func() {
			var reading controlpb.ClockReading
			sendTime := time.Now()
			if err := c.pool.Call(ctx, address, control.MethodReadClock, nil, &reading); err != nil {
				hasFailed.Store(true)
				return
			} else if reading.NodeId == c.runtime.NodeID {
				return
			}
			sample := clock.Sample{PeerTime: time.Unix(0, reading.UnixNano), SendTime: sendTime, ReceiveTime: time.Now()}
			mutex.Lock()
			defer mutex.Unlock()
			samplesByNode[reading.NodeId] = sample
			c.Clock.SetSamples(slices.Collect(maps.Values(samplesByNode)))
			c.hasComparedClock.Store(true)
		})
	}
	calls.Wait()
	return !hasFailed.Load()
}

// listClockAddresses returns the voters of the control group, or the seeds before the first map, and the nodes of ListRaftPeers.
func (c *Client) listClockAddresses() []string {
	var addresses []string
	if current := c.Map(); len(current.Groups) == 0 || c.Clock.CountPeers() < clock.MinPeerCount {
		addresses = slices.Concat(c.runtime.Seeds, c.ListGroupAddresses(control.GroupID))
	} else {
		for _, nodeID := range current.Groups[control.GroupID].Voters {
			addresses = append(addresses, current.Nodes[nodeID].Address)
		}
	}
	if c.ListRaftPeers != nil {
		addresses = append(addresses, c.ListRaftPeers()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

package resharding

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
)

// recordingControl records updates without applying them, as if each split were abandoned.
type recordingControl struct {
	current *clustermap.Map
	updates []*controlpb.MapUpdate
}

func (c *recordingControl) Map() *clustermap.Map { return c.current }

func (c *recordingControl) Refresh(context.Context) (*clustermap.Map, error) { return c.current, nil }

func (c *recordingControl) UpdateMap(_ context.Context, update *controlpb.MapUpdate, _ ...*accounts.AuditEvent) error {
	c.updates = append(c.updates, update)
	return nil
}

// measurement is what a cluster reports whose only shard is on three of six nodes.
type measurement struct {
	statistics shardpb.Statistics
	voterStats controlpb.NodeStats
	isHealthy  bool
}

// runBalancer returns the updates of five minutes. modify changes the measurement of a saturated shard.
func runBalancer(t *testing.T, modify func(taken *measurement, sampleIndex int)) (updates []*controlpb.MapUpdate) {
	synctest.Test(t, func(t *testing.T) {
		group := placement.Group{Voters: []string{"a0", "a1", "a2"}, PreferredLeader: "a0"}
		control := &recordingControl{current: &clustermap.Map{FinalizedVersion: 4, Nodes: map[string]*clustermap.Node{}, Groups: []placement.Group{group, group}}}
		for _, nodeID := range []string{"a0", "a1", "a2", "b0", "b1", "b2"} {
			control.current.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID[1:]}, Role: clustermap.RoleMetadata}
		}
		startTime := time.Now()
		measure := func() *measurement {
			taken := &measurement{
				statistics: shardpb.Statistics{WindowNs: 1, Utilization: 0.5, NamespaceCount: 10, MedianIdByLoad: new(uint64(5))},
				voterStats: controlpb.NodeStats{CpuFraction: 0.9, CoreCount: 1}, isHealthy: true,
			}
			modify(taken, int(time.Since(startTime)/sampleInterval))
			return taken
		}
		balancer := &Balancer{
			Coordinator: &Coordinator{Control: control, IsLeader: func() bool { return true }, Logger: slog.New(slog.DiscardHandler)}, Settings: new(settings.Store),
			GetStatistics:    func(context.Context, int, bool) (*shardpb.Statistics, error) { return &measure().statistics, nil },
			AreGroupsHealthy: func(context.Context) bool { return measure().isHealthy },
			ListReports: func(context.Context) map[string]*controlpb.NodeReport {
				report := &controlpb.NodeReport{Stats: &measure().voterStats}
				return map[string]*controlpb.NodeReport{"a0": report, "a1": report, "a2": report}
			},
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		balancer.Run(ctx)
		updates = control.updates
	})
	return updates
}

func TestSustainedLoadStartsOneSplitOntoTheIdleNodes(t *testing.T) {
	for name, modify := range map[string]func(*measurement, int){
		"steady":             func(*measurement, int) {},
		"frequent elections": func(taken *measurement, index int) { taken.statistics.WindowNs = int64(index % 2) },
	} {
		updates := runBalancer(t, modify)
		require.Len(t, updates, 1, name)
		require.EqualValues(t, 5, updates[0].GetStartSplit().First, name)
		require.Equal(t, []string{"b0", "b1", "b2"}, updates[0].ChildPlacement.Voters, name)
	}
}

func TestBalancerWaits(t *testing.T) {
	for name, modify := range map[string]func(*measurement, int){
		"bursts": func(taken *measurement, index int) { taken.voterStats.CpuFraction = min(float64(index%5), 0.9) },
		"dips of saturated nodes": func(taken *measurement, index int) {
			taken.statistics.Utilization, taken.voterStats.CpuFraction = 0.65, min(0.6+float64(index%5), 0.9)
		},
		"backup":        func(taken *measurement, _ int) { taken.voterStats.IsExporting = true },
		"missing voter": func(taken *measurement, _ int) { taken.isHealthy = false },
		"slow disk": func(taken *measurement, _ int) {
			taken.statistics.Utilization, taken.voterStats.CpuFraction = 0.95, 0.1
		},
	} {
		require.Empty(t, runBalancer(t, modify), name)
	}
}

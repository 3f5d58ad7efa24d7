package server

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts/audit"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/metadata/resharding"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// newBalancerStatsSource returns the source of the heartbeat's fields that the balancer and the status read.
func (s *server) newBalancerStatsSource(isExporting func() bool) func(*control.NodeStats) {
	var cpu latency.CPUMeter
	return func(stats *control.NodeStats) {
		stats.IsExporting, stats.CpuFraction, stats.ShardLoads = isExporting(), float64(cpu.GetFraction()), s.balancer.ListLoads()
		stats.CoreCount = uint32(runtime.GOMAXPROCS(0))
	}
}

// runResharding coordinates splits and balances the shards while this node leads the control group, until ctx ends.
func (s *server) runResharding(ctx context.Context, relay audit.Relay) {
	coordinator := &resharding.Coordinator{
		Control: s.controlClient, Shards: relay.Shards, FlushOutbox: relay.FlushOutbox, IsLeader: s.isControlLeader, Logger: s.runtime.Logger,
		Space: &resharding.SpaceGuard{GetStatistics: relay.Shards.GetStatistics, ReadVolume: s.readVolume},
		CountGroups: func(ctx context.Context) (int, string) {
			survey := s.controlClient.RunSurvey(ctx)
			return survey.CountGroupsInLineage(), survey.FindAbsentMetadataNode()
		},
	}
	rpc.HandleUnary(s.runtime.Server, control.MethodIsolateNamespace, coordinator.IsolateNamespace)
	rpc.HandleUnary(s.runtime.Server, methodGetVolume, s.getVolume)
	s.balancer.Coordinator, s.balancer.Settings, s.balancer.GetStatistics = coordinator, s.runtime.Settings, relay.Shards.GetStatistics
	s.balancer.ListReports = func(ctx context.Context) map[string]*controlpb.NodeReport {
		reports, _ := s.controlService.ListNodeReports(ctx, nil) // Without reports no node is busy.
		return reports.GetByNode()
	}
	s.balancer.AreGroupsHealthy = func(ctx context.Context) bool {
		cluster := s.controlClient.RunSurvey(ctx).DescribeCluster()
		return !cluster.IsStale && !slices.ContainsFunc(cluster.Groups, func(group api.Group) bool { return !group.Healthy })
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.balancer.Run(ctx) })
	coordinator.Run(ctx)
}

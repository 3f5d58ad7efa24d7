package resharding

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
)

// Cluster settings.
var (
	isBalancerEnabled = settings.Bool("balancer.enabled", true,
		"Split shards and move their replicas and leaders by load and size. Turning it off leaves the shards as they are.")
	balancerPeriod = settings.Duration("balancer.period", 30*time.Second,
		"How long a load must last before the balancer acts on it, and so the least time between two of its changes.")
	maxShardSize = settings.Bytes("balancer.max_shard_size", 16<<30, "Estimated size of a shard's namespaces above which the balancer splits it.")
)

const (
	// sampleInterval is the period over which a shard measures its load.
	sampleInterval   = 5 * time.Second
	maxParallelReads = 32
	// Sizes need a read of every namespace, so a shard with more than maxCheapNamespaceCount reports them once in sizeInterval.
	maxCheapNamespaceCount = 10_000
	sizeInterval           = time.Minute
	// A group whose voters have moved, or whose split was abandoned, is left alone for cooldownPeriodCount periods.
	cooldownPeriodCount     = 20
	maxSampleAgePeriodCount = 4
	// maxChildCount leaves some of the 256 splits that a shard can record to the operator.
	maxChildCount = 224
)

// Balancer measures the shards, and applies placement.PlanByLoad to them, one change at a time.
type Balancer struct {
	Coordinator *Coordinator
	Settings    *settings.Store
	// GetStatistics is shard.Client.GetStatistics.
	GetStatistics func(ctx context.Context, shard int, includesSizes bool) (*shardpb.Statistics, error)
	// ListReports returns the latest heartbeat of each node.
	ListReports func(ctx context.Context) map[string]*controlpb.NodeReport
	// AreGroupsHealthy reports whether every group has exactly the voters of the map, and all of them are current.
	AreGroupsHealthy func(ctx context.Context) bool

	loads atomic.Pointer[[]*controlpb.ShardLoad]
	// samples share their placements and routes.
	samples []*sample
	sizes   map[int]sizeSample
	// These are by group ID.
	moveTimes  map[int]time.Time
	splitTimes map[splitAttempt]time.Time
}

// sample is one measurement of the cluster.
type sample struct {
	time       time.Time
	clusterMap *clustermap.Map
	// statistics is indexed by shard. It is nil for a shard that is not routed or has not answered.
	statistics []*shardpb.Statistics
	reports    map[string]*controlpb.NodeReport
}

// getUtilization is at most the cores that the busiest voter used. Any more is time spent waiting for the disk or for other processes, which no split reduces.
func (s *sample) getUtilization(shard int) float64 {
	usedCores := 0.0
	for _, nodeID := range s.clusterMap.Groups[shard+1].Voters {
		stats := s.reports[nodeID].GetStats()
		usedCores = max(usedCores, stats.GetCpuFraction()*float64(stats.GetCoreCount()))
	}
	return min(s.statistics[shard].Utilization, usedCores)
}

type sizeSample struct {
	*shardpb.Statistics
	readTime   time.Time
	childCount int
}

// splitAttempt repeats only if a split was abandoned.
type splitAttempt struct{ groupID, childCount int }

// ListLoads returns the latest measurements, or nothing unless this node leads the control group.
func (b *Balancer) ListLoads() []*controlpb.ShardLoad {
	if loads := b.loads.Load(); loads != nil {
		return *loads
	}
	return nil
}

// Run works while this node leads the control group, until ctx ends.
func (b *Balancer) Run(ctx context.Context) {
	b.sizes, b.moveTimes, b.splitTimes = map[int]sizeSample{}, map[int]time.Time{}, map[splitAttempt]time.Time{}
	for wait.Sleep(ctx, sampleInterval) == nil {
		if !b.Coordinator.IsLeader() || b.Coordinator.Control.Map().GetClusterVersion() < clustermap.SplitsClusterVersion {
			b.loads.Store(nil)
			b.samples = nil
			continue
		}
		if b.addSample(b.measureCluster(ctx)) && isBalancerEnabled.Get(b.Settings) {
			b.balanceCluster(ctx)
		}
	}
}

func (b *Balancer) measureCluster(ctx context.Context) *sample {
	ctx, cancel := context.WithTimeout(ctx, sampleInterval)
	defer cancel()
	current := b.Coordinator.Control.Map()
	routes := current.GetRoutes()
	taken := &sample{time: time.Now(), clusterMap: current, statistics: make([]*shardpb.Statistics, current.ShardCount()), reports: b.ListReports(ctx)}
	needsSizes := make([]bool, current.ShardCount())
	var reads errgroup.Group
	reads.SetLimit(maxParallelReads)
	for _, shard := range routes.ListShards() {
		known := b.sizes[shard]
		needsSizes[shard] = known.GetNamespaceCount() <= maxCheapNamespaceCount || time.Since(known.readTime) >= sizeInterval || known.childCount != routes.CountChildren(shard)
		reads.Go(func() error {
			if statistics, err := b.GetStatistics(ctx, shard, needsSizes[shard]); err == nil {
				taken.statistics[shard] = statistics
			}
			return nil
		})
	}
	_ = reads.Wait() // A shard that fails has no statistics.
	var loads []*controlpb.ShardLoad
	for shard, statistics := range taken.statistics {
		if statistics == nil {
			continue
		}
		if needsSizes[shard] {
			b.sizes[shard] = sizeSample{statistics, time.Now(), routes.CountChildren(shard)}
		}
		loads = append(loads, &controlpb.ShardLoad{
			Shard: uint32(shard), CommandsPerSecond: statistics.CommandsPerSecond, Utilization: statistics.Utilization, Bytes: b.sizes[shard].EstimatedBytes,
		})
	}
	b.loads.Store(&loads)
	return taken
}

// addSample reports whether the samples now amount to a whole period in which no placement or route has changed.
func (b *Balancer) addSample(taken *sample) bool {
	current := taken.clusterMap
	// A saturated shard often has a new leader, which has measured nothing yet. That must not discard the earlier samples.
	isIncomplete := slices.ContainsFunc(current.GetRoutes().ListShards(), func(shard int) bool { return taken.statistics[shard].GetWindowNs() == 0 })
	if isIncomplete || len(current.PendingSplits) > 0 {
		return false
	}
	b.samples = slices.DeleteFunc(b.samples, func(earlier *sample) bool {
		return taken.time.Sub(earlier.time) > maxSampleAgePeriodCount*balancerPeriod.Get(b.Settings)
	})
	if len(b.samples) > 0 {
		first := b.samples[0].clusterMap
		if first.HistoryID != current.HistoryID || len(first.Splits) != len(current.Splits) || !slices.EqualFunc(first.Groups, current.Groups, placement.Group.Equal) {
			b.samples = nil
		}
	}
	sampleCount := max(int(balancerPeriod.Get(b.Settings)/sampleInterval), 1)
	b.samples = append(b.samples, taken)
	b.samples = b.samples[max(len(b.samples)-sampleCount, 0):]
	return len(b.samples) == sampleCount
}

// buildInput takes the mean of each load, and the minimum of what decides whether a node or a namespace is busy.
func (b *Balancer) buildInput() placement.LoadInput {
	latest := b.samples[len(b.samples)-1]
	current, routes := latest.clusterMap, latest.clusterMap.GetRoutes()
	input := placement.LoadInput{
		Groups: current.Groups, Loads: make([]placement.GroupLoad, len(current.Groups)),
		CPUFractions: map[string]float64{}, PeakCPUFractions: map[string]float64{},
		Nodes: current.ListPlacementNodes(clustermap.RoleMetadata), Gateways: current.ListPlacementNodes(clustermap.RoleGateway),
		MaxShardBytes: uint64(maxShardSize.Get(b.Settings)),
	}
	canSplit := current.ShardCount() < routing.MaxShardCount
	for _, member := range input.Nodes {
		input.CPUFractions[member.ID] = 1
		for _, taken := range b.samples {
			fraction := taken.reports[member.ID].GetStats().GetCpuFraction()
			input.CPUFractions[member.ID], input.PeakCPUFractions[member.ID] = min(input.CPUFractions[member.ID], fraction), max(input.PeakCPUFractions[member.ID], fraction)
		}
		canSplit = canSplit && !latest.reports[member.ID].GetStats().GetIsExporting() // A split would restart the backup.
	}
	cooldown := cooldownPeriodCount * balancerPeriod.Get(b.Settings)
	for _, shard := range routes.ListShards() {
		groupID, sizes, childCount := shard+1, b.sizes[shard], routes.CountChildren(shard)
		load := &input.Loads[groupID]
		*load = placement.GroupLoad{
			NamespaceCount: sizes.NamespaceCount, Bytes: sizes.EstimatedBytes, MedianBySize: sizes.MedianIdBySize, MedianByLoad: latest.statistics[shard].MedianIdByLoad,
			CanSplit: canSplit && childCount < maxChildCount && time.Since(b.splitTimes[splitAttempt{groupID, childCount}]) >= cooldown,
			CanMove:  time.Since(b.moveTimes[groupID]) >= cooldown,
		}
		if len(sizes.LargestNamespaces) > 0 {
			load.LargestBytes = sizes.LargestNamespaces[0].EstimatedBytes
		}
		load.BusiestNamespace, load.BusiestShare = getBusiest(latest.statistics[shard])
		for _, taken := range b.samples {
			load.Utilization += taken.getUtilization(shard) / float64(len(b.samples))
			if namespace, share := getBusiest(taken.statistics[shard]); namespace == load.BusiestNamespace {
				load.BusiestShare = min(load.BusiestShare, share)
			} else {
				load.BusiestShare = 0
			}
		}
	}
	return input
}

func getBusiest(statistics *shardpb.Statistics) (namespace uint64, share float64) {
	if len(statistics.BusiestNamespaces) == 0 {
		return 0, 0
	}
	return statistics.BusiestNamespaces[0].Namespace, statistics.BusiestNamespaces[0].LoadShare
}

func (b *Balancer) balanceCluster(ctx context.Context) {
	action, isNeeded := placement.PlanByLoad(b.buildInput())
	if !isNeeded {
		return
	}
	measured := b.samples[len(b.samples)-1].clusterMap
	// While replicas move or catch up, the measurements do not describe the map.
	if b.samples = nil; !b.AreGroupsHealthy(ctx) {
		return
	}
	event, err := b.applyAction(ctx, measured, action)
	b.Coordinator.Logger.Info("balancer acted", "kind", action.Kind, "group", action.GroupID, "detail", event.Detail, "error", err)
}

func (b *Balancer) applyAction(ctx context.Context, measured *clustermap.Map, action placement.LoadAction) (*accounts.AuditEvent, error) {
	event, former := &accounts.AuditEvent{Action: "cluster.balance", Target: fmt.Sprint("group ", action.GroupID)}, measured.Groups[action.GroupID]
	if action.Kind != placement.MoveGroup {
		event.Detail = fmt.Sprintf("%s %016x to %016x", action.Kind, action.First, action.Last)
		b.splitTimes[splitAttempt{action.GroupID, measured.GetRoutes().CountChildren(action.GroupID - 1)}] = time.Now()
		split := routing.Split{Parent: action.GroupID - 1, First: action.First, Last: action.Last}
		if action.Kind == placement.SplitBySize {
			return event, b.Coordinator.StartSplit(ctx, split, nil, event)
		}
		return event, b.Coordinator.StartSplit(ctx, split, clustermap.EncodeGroup(action.Placement), event)
	}
	event.Detail = fmt.Sprintf("%s to %v, led by %s", action.Kind, action.Placement.Voters, action.Placement.PreferredLeader)
	if !slices.Equal(former.Voters, action.Placement.Voters) {
		b.moveTimes[action.GroupID] = time.Now()
	}
	move := &controlpb.GroupMove{Group: uint32(action.GroupID), Former: clustermap.EncodeGroup(former), Next: clustermap.EncodeGroup(action.Placement)}
	return event, b.Coordinator.updateMap(ctx, measured.HistoryID, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_GroupMove{GroupMove: move}}, event)
}

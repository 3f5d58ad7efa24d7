package clusterstatus

import (
	"cmp"
	"context"
	"math"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessera-drive/tessera/api"
)

func describeGauge(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tessera_cluster_"+name, help, labels, nil)
}

var (
	healthyGauge          = describeGauge("healthy", "1 if every partition is reconciled and every group has all its voters.")
	nodesGauge            = describeGauge("nodes", "Registered nodes.", "role", "state")
	partitionsGauge       = describeGauge("partitions", "Partitions by state.", "state")
	incompleteGauge       = describeGauge("incomplete_partitions", "Critical partitions whose live holders may lack an acknowledged block.")
	groupsGauge           = describeGauge("groups", "Raft groups by state.", "state")
	shardCommandsGauge    = describeGauge("shard_commands_per_second", "Commands that each journal shard applies.", "group")
	shardUtilizationGauge = describeGauge("shard_utilization", "Share of the time that the leader of each journal shard spends applying commands.", "group")
	shardBytesGauge       = describeGauge("shard_bytes", "Estimated size of the namespaces of each journal shard.", "group")
	pendingSplitsGauge    = describeGauge("pending_splits", "Shard splits that have started and not finished.")
	alarmsGauge           = describeGauge("alarms", "Active alarms.", "kind")
	usedGauge             = describeGauge("used_bytes", "Disk space used on the storage nodes that are up.")
	capacityGauge         = describeGauge("capacity_bytes", "Disk capacity of the storage nodes that are up.")
	fillGauge             = describeGauge("disk_fill_ratio", "Used share of the capacity of each storage node that is up.", "node")
	writableGauge         = describeGauge("writable_bytes", "New content whose three copies fit in distinct failure domains.")
	untilFullGauge        = describeGauge("until_full_seconds", "Estimated time until saves are refused: 0 if they are, or +Inf without measured growth.")
	movingGauge           = describeGauge("rebalance_partitions", "Partitions that are being copied to an incoming holder.")
	movingBytesGauge      = describeGauge("rebalance_pending_bytes", "Bytes that the incoming holders have yet to copy.")
	pendingBlocksGauge    = describeGauge("repair_pending_blocks", "Blocks that repair has yet to copy.")
	remainingGauge        = describeGauge("repair_remaining_seconds", "Estimated time to the end of repair, or 0 if unknown.")
	siteSurvivalGauge     = describeGauge("survives_site_loss", "1 if saves would continue, and no acknowledged save be lost, without the site.", "site")
	siteNodesGauge        = describeGauge("site_up_nodes", "Nodes of the site that are up.", "site")
	mapVersionGauge       = describeGauge("map_version", "Version of the cluster map.")
	versionGauge          = describeGauge("version", "The cluster version, and the highest one that a node supports.", "kind")
	gcEpochGauge          = describeGauge("gc_epoch", "Current garbage collection epoch.")
)

type collector struct {
	runSurvey func(context.Context) *Survey
	isLeader  func() bool
}

// NewCollector returns the cluster-wide metrics. Only the node for which isLeader is true exports
// them, so each has one series in the cluster.
func NewCollector(runSurvey func(context.Context) *Survey, isLeader func() bool) prometheus.Collector {
	return collector{runSurvey: runSurvey, isLeader: isLeader}
}

// Describe sends nothing, which makes the collector unchecked: its metrics come and go with leadership.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	if !c.isLeader() {
		return
	}
	cluster := c.runSurvey(context.Background()).DescribeCluster()
	if cluster.IsStale {
		return
	}
	sendGauge := func(gauge *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(gauge, prometheus.GaugeValue, value, labels...)
	}
	sendGauge(healthyGauge, convertToGaugeValue(cluster.Healthy))
	for _, site := range cluster.Sites {
		sendGauge(siteSurvivalGauge, convertToGaugeValue(site.SurvivesLoss), site.Name)
		sendGauge(siteNodesGauge, float64(site.UpNodeCount), site.Name)
	}
	sendGauge(mapVersionGauge, float64(cluster.MapVersion))
	sendGauge(versionGauge, float64(cluster.Version.Current), "current")
	sendGauge(versionGauge, float64(cluster.Version.Supported), "supported")
	sendGauge(gcEpochGauge, float64(cluster.GCEpoch))
	sendGauge(pendingBlocksGauge, float64(cluster.Repair.PendingBlocks))
	sendGauge(remainingGauge, cluster.Repair.RemainingSeconds)
	sendGauge(partitionsGauge, float64(cluster.Partitions.Healthy), "healthy")
	sendGauge(partitionsGauge, float64(cluster.Partitions.Reconciling), "reconciling")
	sendGauge(partitionsGauge, float64(cluster.Partitions.Degraded), "degraded")
	sendGauge(partitionsGauge, float64(cluster.Partitions.Critical), "critical")
	sendGauge(incompleteGauge, float64(cluster.Partitions.Incomplete))
	for state, count := range countGroupStates(cluster.Groups) {
		sendGauge(groupsGauge, count, state)
	}
	pendingSplitCount := 0.0
	for _, group := range cluster.Groups {
		if group.Split != nil && group.Split.State != api.SplitFinished {
			pendingSplitCount++
		}
		if label := strconv.Itoa(group.ID); group.Load != nil {
			sendGauge(shardCommandsGauge, group.Load.CommandsPerSecond, label)
			sendGauge(shardUtilizationGauge, group.Load.Utilization, label)
			sendGauge(shardBytesGauge, float64(group.Load.Bytes), label)
		}
	}
	sendGauge(pendingSplitsGauge, pendingSplitCount)
	alarmCounts := map[api.AlarmKind]float64{api.AlarmLostBlocks: 0} // An alert depends on this series.
	for _, alarm := range cluster.Alarms {
		alarmCounts[alarm.Kind]++
	}
	for kind, count := range alarmCounts {
		sendGauge(alarmsGauge, count, string(kind))
	}
	nodeCounts := make(map[[2]string]float64)
	for _, node := range cluster.Nodes {
		nodeCounts[[2]string{node.Role, node.State}]++
		if node.State == "up" && node.CapacityBytes > 0 {
			sendGauge(fillGauge, float64(node.UsedBytes)/float64(node.CapacityBytes), node.ID)
		}
	}
	for labels, count := range nodeCounts {
		sendGauge(nodesGauge, count, labels[:]...)
	}
	sendGauge(usedGauge, float64(cluster.Capacity.UsedBytes))
	sendGauge(capacityGauge, float64(cluster.Capacity.CapacityBytes))
	sendGauge(writableGauge, float64(cluster.Capacity.WritableBytes))
	if cluster.Capacity.WritableBytes == 0 && alarmCounts[api.AlarmDiskFull] > 0 {
		sendGauge(untilFullGauge, 0)
	} else {
		sendGauge(untilFullGauge, cmp.Or(cluster.Capacity.SecondsUntilFull, math.Inf(1)))
	}
	sendGauge(movingGauge, float64(cluster.Rebalance.MovingPartitions))
	sendGauge(movingBytesGauge, float64(cluster.Rebalance.PendingBytes))
}

func convertToGaugeValue(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

func countGroupStates(groups []api.Group) map[string]float64 {
	counts := map[string]float64{"healthy": 0, "degraded": 0, "no_leader": 0}
	for _, group := range groups {
		switch {
		case group.Healthy:
			counts["healthy"]++
		case group.Leader != "" || !holdsData(group):
			counts["degraded"]++
		default:
			counts["no_leader"]++
		}
	}
	return counts
}

package control

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// A finalization has three steps. journal/rolling-upgrades.md has the reasons.
//
//  1. The leader commits Map.TargetVersion once every node reports that it supports it. It then refuses earlier releases.
//  2. Each node raises the version of its data directory, which earlier releases then refuse, and reports that.
//  3. The leader commits Map.FinalizedVersion once every node has. Only then does a node write the new formats.

// nodeVersions holds the latest heartbeat of each node of a map.
type nodeVersions struct {
	*clustermap.Map
	reports map[string]*controlpb.NodeReport
}

// getSupportedVersion returns 0 without stats. A release of api.BaseClusterVersion reports no version.
func getSupportedVersion(stats *NodeStats) uint32 {
	if stats == nil {
		return 0
	}
	return max(stats.SupportedVersion, api.BaseClusterVersion)
}

// listNodeIDs returns the sorted IDs of the nodes that are not removed and that isSelected accepts.
func (v nodeVersions) listNodeIDs(isSelected func(*clustermap.Node, *controlpb.NodeReport) bool) (nodeIDs []string) {
	for nodeID, node := range v.Nodes {
		if node.State != placement.Removed && isSelected(node, v.reports[nodeID]) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// listUnsupportingNodes includes each node without a running process, because it may have been rolled back since its last heartbeat.
func (v nodeVersions) listUnsupportingNodes(version uint32) []string {
	return v.listNodeIDs(func(node *clustermap.Node, report *controlpb.NodeReport) bool {
		return !node.IsUp() || report.GetIsDisconnected() || getSupportedVersion(report.GetStats()) < version
	})
}

func (v nodeVersions) listUnraisedNodes() []string {
	return v.listNodeIDs(func(_ *clustermap.Node, report *controlpb.NodeReport) bool {
		return report.GetStats().GetDirectoryVersion() < v.TargetVersion
	})
}

// checkSupport returns an error unless a finalization of version may start.
func (v nodeVersions) checkSupport(version uint32) error {
	nodeIDs := v.listUnsupportingNodes(version)
	if len(nodeIDs) == 0 {
		return nil
	}
	return rpc.Errorf(rpc.FailedPrecondition, "cluster version %d needs every node to be up and upgraded; upgrade and start, or remove: %s", version, JoinNodeIDs(nodeIDs))
}

// planVersions returns the next values of TargetVersion and FinalizedVersion. A data directory above the target shows
// a finalization that a restore or a forced recovery has lost. It is repeated, because that node cannot be rolled back.
func (v nodeVersions) planVersions() (targetVersion, finalizedVersion uint32) {
	if v.TargetVersion > v.FinalizedVersion && len(v.listUnraisedNodes()) == 0 {
		return v.TargetVersion, v.TargetVersion
	}
	var directoryVersion uint32
	for _, report := range v.reports {
		directoryVersion = max(directoryVersion, report.Stats.GetDirectoryVersion())
	}
	if directoryVersion > max(v.TargetVersion, api.BaseClusterVersion) && v.checkSupport(directoryVersion) == nil {
		return directoryVersion, v.FinalizedVersion
	}
	return v.TargetVersion, v.FinalizedVersion
}

func (v nodeVersions) describeVersion() api.ClusterVersionStatus {
	status := api.ClusterVersionStatus{Current: v.GetClusterVersion(), Target: max(v.TargetVersion, v.GetClusterVersion())}
	status.Supported = status.Target
	for _, report := range v.reports {
		status.Supported = max(status.Supported, getSupportedVersion(report.Stats))
	}
	if status.Target > status.Current {
		status.WaitingFor = v.listUnraisedNodes()
	} else if status.Supported > status.Current {
		status.WaitingFor = v.listUnsupportingNodes(status.Supported)
	}
	return status
}

func (l *leader) isVersionChangeDue() bool {
	current := l.service.LocalMap()
	if current.Version == 0 || current.FinalizedVersion == api.LatestClusterVersion {
		return false
	}
	targetVersion, finalizedVersion := nodeVersions{current, l.detector.listReports().ByNode}.planVersions()
	return targetVersion != current.TargetVersion || finalizedVersion != current.FinalizedVersion
}

func (d *draft) advanceVersions() {
	d.TargetVersion, d.FinalizedVersion = nodeVersions{&d.Map, d.reports}.planVersions()
}

// startFinalization has no effect if that of version has started.
func (d *draft) startFinalization(version uint32) error {
	if version <= max(d.TargetVersion, api.BaseClusterVersion) {
		return nil
	}
	if err := (nodeVersions{&d.Map, d.reports}).checkSupport(version); err != nil {
		return err
	}
	d.TargetVersion = version
	return nil
}

// checkNodeVersion refuses a release below the target. The code makes the node exit.
func checkNodeVersion(current *clustermap.Map, stats *NodeStats) error {
	if version := max(stats.GetSupportedVersion(), api.BaseClusterVersion); version < current.TargetVersion {
		return rpc.Errorf(rpc.FailedPrecondition, "the cluster was finalized at version %d, and this node's release supports up to version %d; upgrade it",
			current.TargetVersion, version)
	}
	return nil
}

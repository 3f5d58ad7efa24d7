package mapedit

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// A finalization has three steps. journal/rolling-upgrades.md has the reasons.
//
//  1. The leader commits Map.TargetVersion once every node reports that it supports it. It then refuses earlier releases.
//  2. Each node raises the version of its data directory, which earlier releases then refuse, and reports that.
//  3. The leader commits Map.FinalizedVersion once every node has. Only then does a node write the new formats.

// NodeVersions holds the latest heartbeat of each node of a map.
type NodeVersions struct {
	*clustermap.Map
	Reports map[string]*controlpb.NodeReport
}

// GetSupportedVersion returns 0 without stats. A release of api.BaseClusterVersion reports no version.
func GetSupportedVersion(stats *control.NodeStats) uint32 {
	if stats == nil {
		return 0
	}
	return max(stats.SupportedVersion, api.BaseClusterVersion)
}

// listNodeIDs returns the sorted IDs of the nodes that are not removed and that isSelected accepts.
func (v NodeVersions) listNodeIDs(isSelected func(*clustermap.Node, *controlpb.NodeReport) bool) (nodeIDs []string) {
	for nodeID, node := range v.Nodes {
		if node.State != placement.Removed && isSelected(node, v.Reports[nodeID]) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// listUnsupportingNodes includes each node without a running process, because it may have been rolled back since its last heartbeat.
func (v NodeVersions) listUnsupportingNodes(version uint32) []string {
	return v.listNodeIDs(func(node *clustermap.Node, report *controlpb.NodeReport) bool {
		return !node.IsUp() || report.GetIsDisconnected() || GetSupportedVersion(report.GetStats()) < version
	})
}

func (v NodeVersions) listUnraisedNodes() []string {
	return v.listNodeIDs(func(_ *clustermap.Node, report *controlpb.NodeReport) bool {
		return report.GetStats().GetDirectoryVersion() < v.TargetVersion
	})
}

// CheckSupport returns an error unless a finalization of version may start.
func (v NodeVersions) CheckSupport(version uint32) error {
	nodeIDs := v.listUnsupportingNodes(version)
	if len(nodeIDs) == 0 {
		return nil
	}
	return rpc.Errorf(rpc.FailedPrecondition, "cluster version %d needs every node to be up and upgraded; upgrade and start, or remove: %s", version, control.JoinNodeIDs(nodeIDs))
}

// PlanVersions returns the next values of TargetVersion and FinalizedVersion. A data directory above the target shows
// a finalization that a restore or a forced recovery has lost. It is repeated, because that node cannot be rolled back.
func (v NodeVersions) PlanVersions() (targetVersion, finalizedVersion uint32) {
	if v.TargetVersion > v.FinalizedVersion && len(v.listUnraisedNodes()) == 0 {
		return v.TargetVersion, v.TargetVersion
	}
	var directoryVersion uint32
	for _, report := range v.Reports {
		directoryVersion = max(directoryVersion, report.Stats.GetDirectoryVersion())
	}
	if directoryVersion > max(v.TargetVersion, api.BaseClusterVersion) && v.CheckSupport(directoryVersion) == nil {
		return directoryVersion, v.FinalizedVersion
	}
	return v.TargetVersion, v.FinalizedVersion
}

// DescribeVersion returns the cluster version, and the nodes for which its next step waits.
func (v NodeVersions) DescribeVersion() api.ClusterVersionStatus {
	status := api.ClusterVersionStatus{Current: v.GetClusterVersion(), Target: max(v.TargetVersion, v.GetClusterVersion())}
	status.Supported = status.Target
	for _, report := range v.Reports {
		status.Supported = max(status.Supported, GetSupportedVersion(report.Stats))
	}
	if status.Target > status.Current {
		status.WaitingFor = v.listUnraisedNodes()
	} else if status.Supported > status.Current {
		status.WaitingFor = v.listUnsupportingNodes(status.Supported)
	}
	return status
}

// AdvanceVersions applies PlanVersions.
func (b *Builder) AdvanceVersions() {
	previousVersion := b.GetClusterVersion()
	b.TargetVersion, b.FinalizedVersion = NodeVersions{&b.Map, b.Reports}.PlanVersions()
	if previousVersion < clustermap.IntakeClusterVersion && b.GetClusterVersion() >= clustermap.IntakeClusterVersion {
		b.ChangedRoles[clustermap.RoleStorage] = true
	}
}

// startFinalization has no effect if that of version has started.
func (b *Builder) startFinalization(version uint32) error {
	if version <= max(b.TargetVersion, api.BaseClusterVersion) {
		return nil
	}
	if err := (NodeVersions{&b.Map, b.Reports}).CheckSupport(version); err != nil {
		return err
	}
	b.TargetVersion = version
	return nil
}

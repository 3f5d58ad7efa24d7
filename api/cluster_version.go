package api

// The cluster version selects the formats that servers write and the features that they offer. It rises only when
// an operator finalizes an upgrade, so that the previous release can run until then.
const (
	// BaseClusterVersion is the version of a cluster that records none.
	BaseClusterVersion = 3
	// LatestClusterVersion is the highest version that this release supports, and that of a new cluster.
	LatestClusterVersion = 5
)

// CheckClusterVersion returns a CodeUpgradePending problem that names feature if currentVersion is below requiredVersion.
func CheckClusterVersion(currentVersion, requiredVersion uint32, feature string) error {
	if currentVersion = max(currentVersion, BaseClusterVersion); currentVersion >= requiredVersion {
		return nil
	}
	return NewProblem(CodeUpgradePending, "%s needs cluster version %d, and the cluster is at version %d until an administrator upgrades every node and runs `tessera cluster finalize`",
		feature, requiredVersion, currentVersion)
}

// ClusterVersionStatus is part of Cluster, and the reply to POST /v1/cluster/finalize.
type ClusterVersionStatus struct {
	// Current is the cluster version.
	Current uint32 `json:"current"`
	// Target exceeds Current while a finalization is in progress. No node of a release below it can run.
	Target uint32 `json:"target"`
	// Supported is the highest version that a node supports. An upgrade is pending while it exceeds Current.
	Supported uint32 `json:"supported"`
	// WaitingFor lists the nodes that prevent the next step of a pending upgrade, because they are down or run an earlier release.
	WaitingFor []string `json:"waiting_for,omitempty"`
}

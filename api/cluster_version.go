package api

// The cluster version selects the formats that servers write and the features that they offer. It rises only when
// an operator finalizes an upgrade, so that the previous release can run until then.
const (
	// BaseClusterVersion is the version of a cluster that records none.
	BaseClusterVersion = 3
	// LatestClusterVersion is the highest version that this release supports, and that of a new cluster.
	LatestClusterVersion = 4
)

// CheckClusterVersion returns a CodeUpgradePending problem that names feature if currentVersion is below requiredVersion.
func CheckClusterVersion(currentVersion, requiredVersion uint32, feature string) error {
	if currentVersion = max(currentVersion, BaseClusterVersion); currentVersion >= requiredVersion {
		return nil
	}
	return NewProblem(CodeUpgradePending, "%s needs cluster version %d, and the cluster is at version %d until an administrator upgrades every node and runs `tessera cluster finalize`",
		feature, requiredVersion, currentVersion)
}

package clustermap

import "github.com/tessera-drive/tessera/internal/cluster/settings"

// IntakeClusterVersion is the first cluster version whose partitions have intake sets.
const IntakeClusterVersion = 5

// NodesPerIntakeSet is placement.Input.NodesPerIntakeSet.
var NodesPerIntakeSet = settings.Int("storage.nodes_per_intake_set", 48,
	"Storage nodes for each set of three that takes small blocks under load, and writes them back to their partitions in batches. 0 disables intake.")

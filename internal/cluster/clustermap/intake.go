package clustermap

import "github.com/tessera-drive/tessera/internal/cluster/settings"

// IntakeClusterVersion is the first cluster version whose partitions have intake sets.
const IntakeClusterVersion = 5

// NodesPerIntakeSet is placement.Input.NodesPerIntakeSet. With 48, a busy cluster's storage nodes make a fifth of the fsyncs and use
// less CPU time. It is off by default because small blocks are then written twice, and saves wait longer on quick disks.
// Turn it on where fsyncs or the storage machines' cores limit the rate. See journal/grouping-small-blocks.md.
var NodesPerIntakeSet = settings.Int("storage.nodes_per_intake_set", 0,
	"Storage nodes for each set of three that takes small blocks under load, and writes them back to their partitions in batches. 0 disables intake; 48 suits most clusters.")

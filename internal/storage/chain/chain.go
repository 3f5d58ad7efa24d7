// Package chain replicates blocks across storage nodes. Service runs on each storage node, and
// Client is used by gateways, repair and fsck.
//
// A write or pin succeeds only when three current nodes of the block's partition, in distinct
// failure domains, have each confirmed a durable copy under the same partition version.
//
// Each block is its own call, because in a large cluster hardly any two blocks share a chain.
// Batching happens below: the transport coalesces the frames for one node, and the segment store
// shares one fsync among concurrent writes.
package chain

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodWrite rpc.Method = 400 + iota
	methodPin
	methodRead       // A packed block.Ref, answered with the block's bytes.
	methodVerify     // A packed block.Ref whose copy failed its SHA-256 at a reader. One-way.
	methodReadForPin // methodRead of a block that may have no reference yet, and so may rightly be in the trash.
)

// Outcomes in a chainpb.PinResponse.
const (
	outcomeAbsent byte = iota
	outcomePinned
	outcomeStale
)

// NoEpoch is the epoch of a write or pin of no blocks. It is the identity of min.
const NoEpoch uint64 = math.MaxUint64

// Errors of Client.
var (
	// ErrNotFound means that every holder of the partition answered that it has no copy.
	ErrNotFound = errors.New("no storage node holds the block")
	// ErrUnavailable means that too few nodes answered within RequestTimeout. A retry may succeed.
	ErrUnavailable = errors.New("too few storage nodes are available")
	// ErrOverloaded means that a bounded queue refused the request. A retry may succeed.
	ErrOverloaded = errors.New("storage is overloaded")
	// ErrFull means that a partition has no three nodes with free space.
	ErrFull = errors.New("storage is full")
)

// Topology is the route that a block takes to its three nodes.
type Topology string

// Values of WriteTopology.
const (
	// TopologyAutomatic is TopologyParallel where the copies of several saves share a packet, and otherwise TopologyChain.
	TopologyAutomatic Topology = "automatic"
	// TopologyChain sends each block from the gateway once. It is off by default because small saves then take
	// four more network hops; select it where the gateways' links are the limit. See journal/save-cpu.md.
	TopologyChain Topology = "chain"
	// TopologyParallel sends each copy from the gateway, which saves two network hops. It is off by
	// default because it triples the gateway's egress and encryption; select it where gateways
	// have bandwidth to spare. See journal/block-replication.md.
	TopologyParallel Topology = "parallel"
	// TopologyIntake is TopologyAutomatic, but sends small blocks to intake nodes at any load. It is off by default because
	// a write-back of few blocks costs more than it saves; select it for tests. See journal/grouping-small-blocks.md.
	TopologyIntake Topology = "intake"
)

// Cluster settings.
var (
	RequestTimeout = settings.Duration("storage.request_timeout", 10*time.Second,
		"How long a gateway retries one batch of block writes, pins or reads that makes no progress.")
	MinHedgeDelay = settings.Duration("storage.min_hedge_delay", 30*time.Millisecond,
		"Lower bound of the adaptive delay after which a gateway bypasses a slow storage node.")
	WriteTopology = settings.Enum("storage.write_topology",
		"Whether storage nodes forward blocks (chain), the gateway sends all three copies (parallel), or it does so for small saves (automatic). intake is automatic, and uses intake nodes at any load.",
		TopologyAutomatic, TopologyChain, TopologyParallel, TopologyIntake)
)

// Block is a block's bytes with their hash and CRC32C.
type Block = segment.Block

// NewBlock computes the CRC32C and then the hash of data. The block aliases data.
func NewBlock(data []byte) Block { return segment.NewBlock(data) }

// Cluster provides the cluster map. *agent.Client implements it.
type Cluster interface {
	// Map returns the cached map, which is never nil.
	Map() *clustermap.Map
	// Refresh returns a map that includes every change committed before the call. Map is then at least as new.
	Refresh(ctx context.Context) (*clustermap.Map, error)
}

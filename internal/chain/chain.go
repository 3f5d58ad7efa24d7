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

	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/eventloop"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/segment"
	"github.com/tessera-drive/tessera/internal/settings"
)

const (
	methodWrite rpc.Method = 400 + iota
	methodPin
	methodRead   // A packed block.Ref, answered with the block's bytes.
	methodVerify // A packed block.Ref whose copy failed its SHA-256 at a reader. One-way.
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
	TopologyChain Topology = "chain"
	// TopologyParallel sends each copy from the gateway, which saves two network hops. It is off by
	// default because it triples the gateway's egress and encryption; select it where gateways
	// have bandwidth to spare. See journal/block-replication.md.
	TopologyParallel Topology = "parallel"
)

// Cluster settings.
var (
	RequestTimeout = settings.Duration("storage.request_timeout", 10*time.Second,
		"How long a gateway retries one batch of block writes, pins or reads before it reports the failure.")
	MinHedgeDelay = settings.Duration("storage.min_hedge_delay", 30*time.Millisecond,
		"Lower bound of the adaptive delay after which a gateway bypasses a slow storage node.")
	PollInterval = settings.Duration("storage.poll_interval", time.Millisecond,
		"How often a busy storage node or gateway polls its block connections. 0s wakes it for each message, which lowers latency and costs CPU time.")
	WriteTopology = settings.Enum("storage.write_topology",
		"Whether storage nodes forward blocks (chain) or the gateway sends all three copies (parallel).",
		TopologyChain, TopologyParallel)
)

func newEventLoop(store *settings.Store) *eventloop.Loop {
	return eventloop.New(func() time.Duration { return PollInterval.Get(store) })
}

// Block is a block's bytes with their hash and CRC32C.
type Block = segment.Block

// NewBlock computes the CRC32C and then the hash of data. The block aliases data.
func NewBlock(data []byte) Block { return segment.NewBlock(data) }

// Cluster provides the cluster map. *control.Client implements it.
type Cluster interface {
	// Map returns the cached map, which is never nil.
	Map() *control.Map
	// Refresh returns a map that includes every change committed before the call. Map is then at least as new.
	Refresh(ctx context.Context) (*control.Map, error)
}

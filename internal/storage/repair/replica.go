// Package repair keeps every block on the three members of its partition.
//
// One mechanism serves repair, rebalancing and rejoin: each member pulls the blocks that it lacks
// from every live holder (reconcile.go), as does the incoming holder of a planned move (move.go).
// Nothing is deleted because a peer lacks it. A standby or
// former member drops a copy only after all members have pinned and verified it (handoff.go).
//
// Planner decides what runs, Replica does the work on the calling goroutine, and Service adds the
// goroutines, the clock and the network.
package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// ErrStaleVersion is returned when a partition's version changed during a task or request.
var ErrStaleVersion = errors.New("partition version changed")

// Cluster is the node's view of the control group. *agent.Client implements it.
type Cluster interface {
	Map() *clustermap.Map
	ReportReconciled(partition placement.PartitionID, version uint64)
	ReportEmpty(partition placement.PartitionID, version uint64)
	ReportCopied(partition placement.PartitionID, version uint64)
}

// Peer is the repair protocol of another storage node. *Replica implements it.
type Peer interface {
	Summarize(context.Context, *repairpb.Scope) (*repairpb.Summary, error)
	ListDifference(context.Context, *repairpb.DifferenceRequest) (*repairpb.DifferenceResponse, error)
	Fetch(context.Context, *repairpb.FetchRequest) (*repairpb.FetchResponse, error)
	Adopt(context.Context, *repairpb.AdoptRequest) (*repairpb.AdoptResponse, error)
}

// Throttle admits background I/O. *throttle.Scheduler implements it.
type Throttle interface {
	Acquire(ctx context.Context, class throttle.Class, byteCount int) error
	BatchBytes() int
}

// Config holds the dependencies of a Replica.
type Config struct {
	NodeID   string
	Store    *segment.Store
	Cluster  Cluster
	Throttle Throttle
	GetPeer  func(nodeID string) Peer
	// AdmitBlocks, if set, waits until blockCount blocks that have at least two copies may be copied.
	AdmitBlocks func(ctx context.Context, blockCount int) error
	// CopyWorkerCount is the number of goroutines that copy batches in addition to those of the tasks.
	CopyWorkerCount int
	// WaitForVersion returns once Cluster.Map has at least that version of the partition, and every
	// write or pin that can be acknowledged under an older version is visible in Store.
	WaitForVersion func(ctx context.Context, partition placement.PartitionID, version uint64) error
	// GetCondemnation returns the test of whether the last GC mark condemned a block of a partition, or
	// nil if it condemned none. It waits for any trashing that was admitted under an older map.
	GetCondemnation func(placement.PartitionID) func(segment.Info) bool
	// AnnounceDamage, if set, returns once a partition is suspect if this node has just lost a copy of it.
	// Until then, the absence of that copy must not let a peer finish its reconciliation.
	AnnounceDamage func(context.Context, placement.PartitionID) error
	// WindowLength is about the number of blocks that a task lists at a time. Zero selects 32,768.
	WindowLength int
	// TrackHandOff tells GC that this node sends or adopts blocks of a partition until finish is called.
	TrackHandOff func(placement.PartitionID) (finish func())
	// TrackRepair tells GC that this node lists and copies blocks of a partition until finish is called.
	TrackRepair func(placement.PartitionID) (finish func())
	// TrackWriteBack tells GC that this node lists, sends or adopts the blocks of a write-back until finish is called with their lowest stamp.
	TrackWriteBack func(placement.PartitionID) (finish func(lowestStamp uint64))
	// GetMinimumStamp returns the stamp that GC assumes for every local block of a partition.
	GetMinimumStamp func(placement.PartitionID) uint64
}

// Backlog is an amount of data that remains to be copied.
type Backlog struct {
	BlockCount uint64
	ByteCount  uint64
}

// Replica performs repair tasks on one storage node and answers its peers. It starts no goroutine
// other than copy workers, reads no clock and is safe for concurrent use.
type Replica struct {
	config      Config
	copyWorkers *semaphore.Weighted

	copiedBlocks, copiedBytes, droppedBlocks, scrubbedBytes, damagedBlocks atomic.Uint64

	// listMutex keeps the listings of all tasks and peers to one core.
	listMutex sync.Mutex

	// dropMutex orders the role check and drop of a handoff against the local listing of a
	// reconciliation, so a member never counts a copy that an earlier handoff then drops.
	dropMutex sync.RWMutex
	// dropGenerations counts PrepareDrop calls by partition. It is guarded by dropMutex.
	dropGenerations map[placement.PartitionID]uint64

	mu       sync.Mutex
	backlogs map[placement.PartitionID]Backlog
	damaged  map[placement.PartitionID]struct{}
}

// NewReplica returns the replica of config.NodeID.
func NewReplica(config Config) *Replica {
	config.WindowLength = cmp.Or(config.WindowLength, defaultWindowLength)
	if config.AnnounceDamage == nil {
		config.AnnounceDamage = func(context.Context, placement.PartitionID) error { return nil }
	}
	return &Replica{
		config:          config,
		copyWorkers:     semaphore.NewWeighted(int64(config.CopyWorkerCount)),
		dropGenerations: map[placement.PartitionID]uint64{},
		backlogs:        map[placement.PartitionID]Backlog{},
		damaged:         map[placement.PartitionID]struct{}{},
	}
}

// PlanTasks passes the current map and reported damage to planner, and returns the tasks to cancel
// and the tasks to start.
func (r *Replica) PlanTasks(planner *Planner, now time.Time, intervals Intervals) (obsolete, started []Task) {
	obsolete = planner.Update(r.config.Cluster.Map(), now, intervals)
	for _, partition := range r.takeDamagedPartitions() {
		planner.RequestSurvey(partition)
	}
	return obsolete, planner.StartTasks(now)
}

// Execute runs task. The outcome is Failed exactly when the error is not nil.
func (r *Replica) Execute(ctx context.Context, task Task) (Outcome, error) {
	var err error
	switch task.Kind {
	case Survey:
		err = r.reconcile(ctx, task.Partition, maxSurveyBytes)
	case Move:
		err = r.copyIncomingPartition(ctx, task.Partition)
	case HandOff, WriteBack:
		err = r.handOff(ctx, task.Partition)
	default:
		err = r.reconcile(ctx, task.Partition, unlimitedBytes)
	}
	switch {
	case errors.Is(err, errLargeDifference):
		return Deferred, nil
	case err != nil:
		return Failed, err
	}
	return Completed, nil
}

// GetBacklog estimates what this node still has to copy as a member or incoming holder.
func (r *Replica) GetBacklog() (total Backlog) {
	table := r.config.Cluster.Map().Table
	r.mu.Lock()
	defer r.mu.Unlock()
	for partition, backlog := range r.backlogs {
		if table[partition].IsMember(r.config.NodeID) || table[partition].IsIncoming(r.config.NodeID) {
			total.BlockCount += backlog.BlockCount
			total.ByteCount += backlog.ByteCount
		}
	}
	return total
}

func (r *Replica) setBacklog(partition placement.PartitionID, backlog Backlog) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if backlog == (Backlog{}) {
		delete(r.backlogs, partition)
	} else {
		r.backlogs[partition] = backlog
	}
}

func (r *Replica) reduceBacklog(partition placement.PartitionID, copied block.List) {
	r.mu.Lock()
	defer r.mu.Unlock()
	backlog := r.backlogs[partition]
	backlog.BlockCount -= min(backlog.BlockCount, uint64(len(copied)))
	backlog.ByteCount -= min(backlog.ByteCount, uint64(copied.Size()))
	r.backlogs[partition] = backlog
}

func makeScope(entry *placement.Partition) *repairpb.Scope {
	return &repairpb.Scope{Partition: uint32(entry.ID), Version: entry.Version}
}

// installVersion waits for the version in scope and fails if a newer one is known.
func (r *Replica) installVersion(ctx context.Context, scope *repairpb.Scope) (*placement.Partition, error) {
	partition := placement.PartitionID(scope.GetPartition())
	if partitionCount := len(r.config.Cluster.Map().Table); int(partition) >= partitionCount {
		return nil, fmt.Errorf("partition %d is outside the table of %d entries", partition, partitionCount)
	}
	if err := r.config.WaitForVersion(ctx, partition, scope.GetVersion()); err != nil {
		return nil, err
	}
	entry := r.config.Cluster.Map().Table[partition]
	if entry.Version != scope.GetVersion() {
		return nil, ErrStaleVersion
	}
	return entry, nil
}

// maxBatchLength bounds a batch of very small blocks.
const maxBatchLength = 4096

// MinBlockCost is the least number of bytes that the disk scheduler is charged for a block. A
// smaller one takes the same index lookup and read, so its size says nothing about its cost.
const MinBlockCost = 2 << 10

func computeCost(refs block.List) (byteCount int) {
	for _, ref := range refs {
		byteCount += max(int(ref.Size), MinBlockCost)
	}
	return byteCount
}

// CutBatch splits refs after the first batch, which has at least one reference unless refs is empty.
func (r *Replica) CutBatch(refs block.List) (batch, remainder block.List) {
	return cutBatch(refs, r.config.Throttle.BatchBytes())
}

func cutBatch(refs block.List, remainingBytes int) (batch, remainder block.List) {
	length := 0
	for ; length < min(len(refs), maxBatchLength); length++ {
		if remainingBytes -= computeCost(refs[length : length+1]); remainingBytes < 0 && length > 0 {
			break
		}
	}
	return refs[:length], refs[length:]
}

// unpackBatch decodes a peer's batch and bounds the memory that answering it takes.
func unpackBatch(packed []byte) (block.List, error) {
	refs, err := block.UnpackList(packed)
	if err == nil && (len(refs) > maxBatchLength || refs.Size() > block.MaxSize) {
		return nil, fmt.Errorf("batch of %d blocks and %d bytes exceeds %d blocks or %d bytes",
			len(refs), refs.Size(), maxBatchLength, block.MaxSize)
	}
	return refs, err
}

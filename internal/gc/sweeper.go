package gc

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/placement"
	"github.com/tessera-drive/tessera/internal/references"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/segment"
)

// unmarkedSet holds the local blocks of one partition that a mark did not list.
type unmarkedSet struct {
	historyID string
	// epochs holds the epoch of the newest mark that covered each block.
	epochs map[block.Hash]uint64
}

type sweepResult struct {
	epoch      uint64
	isDeferred bool
}

// Sweeper is the storage node's side of a cycle. A block is condemned while it is unmarked and both
// its stamp and its partition's minimum stamp are below the epoch of the mark.
type Sweeper struct {
	store   *segment.Store
	getMap  func() *control.Map
	getTime func() time.Time
	// startEpoch bounds the stamps that the previous process lost.
	startEpoch uint64
	// damageEpochs bounds, by partition, the stamps that were lost with quarantined copies.
	damageEpochs []atomic.Uint64
	// handOffs observes every new epoch, because a handoff pins. repairs observes only marks, which cover every earlier copy.
	handOffs, repairs transferTracker

	// mu makes the check of a partition's minimum stamp and the trashing that follows atomic with
	// respect to ListBlocks. A reconciliation at a new version therefore counts no block that a
	// sweep admitted under the old version then trashes.
	mu       sync.RWMutex
	unmarked map[placement.PartitionID]unmarkedSet
	// lastSweeps covers only this process.
	lastSweeps map[placement.PartitionID]sweepResult
}

// NewSweeper returns the sweeper of store. getMap must return a map that was read linearizably
// after this process started.
func NewSweeper(store *segment.Store, getMap func() *control.Map, getTime func() time.Time) *Sweeper {
	return &Sweeper{
		store: store, getMap: getMap, getTime: getTime, startEpoch: getMap().GCEpoch,
		damageEpochs: make([]atomic.Uint64, len(getMap().Table)), unmarked: map[placement.PartitionID]unmarkedSet{},
		handOffs:   transferTracker{states: map[placement.PartitionID]transferState{}},
		repairs:    transferTracker{states: map[placement.PartitionID]transferState{}},
		lastSweeps: map[placement.PartitionID]sweepResult{},
	}
}

// Mark records the local blocks in the request's hash range that the request does not list.
func (s *Sweeper) Mark(_ context.Context, request *gcpb.MarkRequest) (*gcpb.MarkResponse, error) {
	scope := request.Scope
	partition, err := s.checkScope(scope)
	if err != nil {
		return nil, err
	}
	window, err := decodeWindow(request)
	if err != nil {
		return nil, err
	}
	s.handOffs.observeEpoch(scope.Epoch)
	s.repairs.observeEpoch(scope.Epoch)
	unmarked := slices.DeleteFunc(s.store.List(partition), func(stored segment.Info) bool {
		return stored.Stamp >= scope.Epoch || !window.Covers(stored.Hash) || window.Contains(stored.Hash)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	set := s.unmarked[partition]
	if set.epochs == nil || set.historyID != scope.HistoryId {
		set = unmarkedSet{historyID: strings.Clone(scope.HistoryId), epochs: map[block.Hash]uint64{}}
		s.unmarked[partition] = set
	}
	maps.DeleteFunc(set.epochs, func(hash block.Hash, epoch uint64) bool { return epoch <= scope.Epoch && window.Covers(hash) })
	for _, stored := range unmarked {
		set.epochs[stored.Hash] = max(set.epochs[stored.Hash], scope.Epoch)
	}
	return &gcpb.MarkResponse{}, nil
}

func decodeWindow(request *gcpb.MarkRequest) (*references.Window, error) {
	refs, err := block.UnpackList(request.Refs)
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "refs: %v", err)
	}
	if len(request.FirstHash) != block.HashSize || len(request.LastHash) != block.HashSize {
		return nil, rpc.Errorf(rpc.InvalidArgument, "first_hash and last_hash must have %d bytes", block.HashSize)
	}
	if !slices.IsSortedFunc(refs, func(a, b block.Ref) int { return references.CompareHashes(a.Hash, b.Hash) }) {
		return nil, rpc.Errorf(rpc.InvalidArgument, "refs are not in ascending hash order")
	}
	return &references.Window{First: block.Hash(request.FirstHash), Last: block.Hash(request.LastHash), Refs: refs}, nil
}

// Sweep trashes the blocks that the marks up to the epoch of scope condemned.
func (s *Sweeper) Sweep(_ context.Context, scope *gcpb.Scope) (*gcpb.SweepResponse, error) {
	partition, err := s.checkScope(scope)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	set := s.unmarked[partition]
	if set.historyID != scope.HistoryId {
		return &gcpb.SweepResponse{IsDeferred: true}, nil // A restart or another cycle has discarded the mark.
	}
	minimumStamp, trashedCount := s.getMinimumStamp(partition), 0
	isProtected := minimumStamp >= scope.Epoch && len(set.epochs) > 0
	maps.DeleteFunc(set.epochs, func(hash block.Hash, epoch uint64) bool {
		if minimumStamp < epoch && epoch <= scope.Epoch {
			trashedCount += s.store.Trash([]block.Hash{hash}, epoch, s.getTime())
		}
		return epoch <= scope.Epoch
	})
	if len(set.epochs) == 0 {
		delete(s.unmarked, partition)
	}
	isDeferred := isProtected || s.handOffs.hasRunSince(partition, scope.Epoch) || s.repairs.hasRunSince(partition, scope.Epoch)
	s.lastSweeps[partition] = sweepResult{scope.Epoch, isDeferred}
	return &gcpb.SweepResponse{TrashedCopies: uint64(trashedCount), IsDeferred: isDeferred}, nil
}

// ListUnsweptPartitions returns the partitions whose blocks this node holds, or has handed off since epoch, without
// a complete sweep of epoch or later. A restart restores trashed and dropped copies, also on a former holder.
func (s *Sweeper) ListUnsweptPartitions(epoch uint64) (partitions []uint32) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, entry := range s.getMap().Table {
		last := s.lastSweeps[entry.ID]
		if last.epoch >= epoch && !last.isDeferred {
			continue
		}
		// The repetition after a deferred sweep covers the handoffs before its own epoch.
		if s.store.Count(entry.ID) > 0 || s.handOffs.hasRunSince(entry.ID, max(epoch, last.epoch+1)) {
			partitions = append(partitions, uint32(entry.ID))
		}
	}
	return partitions
}

// TrackRepair records that this node lists and copies other holders' blocks of partition until finish is called.
func (s *Sweeper) TrackRepair(partition placement.PartitionID) (finish func()) {
	s.repairs.addRunningCount(partition, 1)
	return func() { s.repairs.addRunningCount(partition, -1) }
}

// TrackHandOff records that this node sends or adopts blocks of partition until finish is called.
func (s *Sweeper) TrackHandOff(partition placement.PartitionID) (finish func()) {
	s.handOffs.addRunningCount(partition, 1)
	return func() {
		s.handOffs.observeEpoch(s.getMap().GCEpoch)
		s.handOffs.addRunningCount(partition, -1)
	}
}

// ListBlocks returns the live blocks of a partition, split by whether they are condemned.
func (s *Sweeper) ListBlocks(partition placement.PartitionID) (retained, condemned block.List) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	set, minimumStamp := s.unmarked[partition], s.getMinimumStamp(partition)
	if set.historyID != s.getMap().HistoryID {
		set = unmarkedSet{}
	}
	blocks := s.store.List(partition)
	retained = make(block.List, 0, len(blocks))
	for _, stored := range blocks {
		ref := block.Ref{Hash: stored.Hash, Size: stored.Size}
		if max(stored.Stamp, minimumStamp) < set.epochs[stored.Hash] {
			condemned = append(condemned, ref)
		} else {
			retained = append(retained, ref)
		}
	}
	return retained, condemned
}

// ReportDamage raises the minimum stamp of the partition of hash, whose local copy was quarantined,
// so that its replacement inherits any pin. It does not block.
func (s *Sweeper) ReportDamage(hash block.Hash) {
	clusterMap := s.getMap()
	damageEpoch := &s.damageEpochs[clusterMap.Table.Locate(hash).ID]
	for previous := damageEpoch.Load(); previous < clusterMap.GCEpoch; previous = damageEpoch.Load() {
		damageEpoch.CompareAndSwap(previous, clusterMap.GCEpoch)
	}
}

// getMinimumStamp returns the stamp that every block of partition is treated as having at least.
func (s *Sweeper) getMinimumStamp(partition placement.PartitionID) uint64 {
	return max(s.startEpoch, s.damageEpochs[partition].Load(), s.getMap().Table[partition].StampEpoch)
}

func (s *Sweeper) checkScope(scope *gcpb.Scope) (placement.PartitionID, error) {
	clusterMap := s.getMap()
	if scope == nil || int(scope.Partition) >= len(clusterMap.Table) {
		return 0, rpc.Errorf(rpc.InvalidArgument, "scope must name one of %d partitions", len(clusterMap.Table))
	}
	return placement.PartitionID(scope.Partition), checkHistory(clusterMap, scope.HistoryId)
}

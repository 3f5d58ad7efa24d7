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
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/references"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// defaultMaxUnmarkedCount bounds the memory of the marks that await their sweep, to about 200 MB. A
	// sweep after a mark that reached it reports the partition as deferred, so the cycle repeats it.
	defaultMaxUnmarkedCount = 2 << 20
	// trashBatchLength bounds the time for which a sweep holds Sweeper.mu.
	trashBatchLength = 256
)

// unmarkedSet holds the local blocks of one partition that a mark did not list.
type unmarkedSet struct {
	historyID string
	// epochs holds the epoch of the newest mark that covered each block.
	epochs map[block.Hash]uint64
	// isTruncated is set if a mark found more blocks than maxUnmarkedCount allowed.
	isTruncated bool
}

type sweepResult struct {
	epoch      uint64
	isDeferred bool
	// trashedCount covers every sweep of jobID at epoch. A job repeats a slice whose result it has lost, as after a change of leader.
	jobID        string
	trashedCount int
}

// getTrashedCount returns what earlier executions of the sweep of scope have trashed.
func (r sweepResult) getTrashedCount(scope *gcpb.Scope) int {
	if scope.JobId == "" || r.jobID != scope.JobId || r.epoch != scope.Epoch {
		return 0
	}
	return r.trashedCount
}

// Sweeper is the storage node's side of a cycle. A block is condemned while it is unmarked and both
// its stamp and its partition's minimum stamp are below the epoch of the mark.
type Sweeper struct {
	store            *segment.Store
	getMap           func() *clustermap.Map
	getTime          func() time.Time
	maxUnmarkedCount int
	// startEpoch bounds the stamps that the previous process lost.
	startEpoch uint64
	// damageEpochs bounds, by partition, the stamps that were lost with quarantined copies.
	damageEpochs []atomic.Uint64
	// handOffs observes every new epoch, because a handoff pins. repairs observes only the marks of each partition, which cover every earlier copy.
	handOffs, repairs transferTracker

	// markMutex serializes Mark and Sweep, which alone change unmarked. They read it without mu.
	markMutex sync.Mutex
	// mu makes the check of a partition's minimum stamp and the trashing that follows atomic with
	// respect to the start of a listing. A reconciliation at a new version therefore counts no block
	// that a sweep admitted under the old version then trashes.
	mu sync.RWMutex
	// unmarked holds immutable sets.
	unmarked map[placement.PartitionID]unmarkedSet
	// lastSweeps covers only this process.
	lastSweeps map[placement.PartitionID]sweepResult
}

// NewSweeper returns the sweeper of store. getMap must return a map that was read linearizably
// after this process started.
func NewSweeper(store *segment.Store, getMap func() *clustermap.Map, getTime func() time.Time) *Sweeper {
	return &Sweeper{
		store: store, getMap: getMap, getTime: getTime, startEpoch: getMap().GCEpoch, maxUnmarkedCount: defaultMaxUnmarkedCount,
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
	s.repairs.observePartitionEpoch(partition, scope.Epoch)
	s.markMutex.Lock()
	defer s.markMutex.Unlock()
	set, allowedCount := unmarkedSet{historyID: strings.Clone(scope.HistoryId), epochs: map[block.Hash]uint64{}}, s.maxUnmarkedCount
	for id, other := range s.unmarked {
		if id != partition {
			allowedCount -= len(other.epochs)
		} else if other.historyID == scope.HistoryId {
			set.epochs, set.isTruncated = maps.Clone(other.epochs), other.isTruncated
		}
	}
	// The marks of abandoned cycles must not keep every later one from recording anything.
	allowedCount = max(allowedCount, s.maxUnmarkedCount/16)
	maps.DeleteFunc(set.epochs, func(hash block.Hash, epoch uint64) bool { return epoch <= scope.Epoch && window.Covers(hash) })
	err = s.store.Scan(s.store.GetRange(partition).Intersect(index.Range{First: window.First, Last: window.Last}), func(stored segment.Info) bool {
		if stored.Stamp >= scope.Epoch || window.Contains(stored.Hash) {
			return true
		}
		if len(set.epochs) >= allowedCount {
			set.isTruncated = true
			return false
		}
		set.epochs[stored.Hash] = max(set.epochs[stored.Hash], scope.Epoch)
		return true
	})
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unmarked[partition] = set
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
	s.markMutex.Lock()
	defer s.markMutex.Unlock()
	if err := s.store.SetHistory(scope.HistoryId); err != nil {
		return nil, err
	}
	set, last := s.unmarked[partition], s.lastSweeps[partition]
	trashedCount := last.getTrashedCount(scope)
	if set.historyID == "" && last.epoch >= scope.Epoch {
		return &gcpb.SweepResponse{TrashedCopies: uint64(trashedCount), IsDeferred: last.isDeferred}, nil // The slice ran twice, or another cycle has swept.
	}
	if set.historyID != scope.HistoryId {
		return &gcpb.SweepResponse{IsDeferred: true}, nil // A restart has discarded the mark.
	}
	var due []block.Hash
	later := unmarkedSet{historyID: set.historyID, epochs: map[block.Hash]uint64{}}
	for hash, epoch := range set.epochs {
		if epoch <= scope.Epoch {
			due = append(due, hash)
		} else {
			later.epochs[hash], later.isTruncated = epoch, set.isTruncated
		}
	}
	slices.SortFunc(due, references.CompareHashes) // Neighbours share a page of the index.
	for batch := range slices.Chunk(due, trashBatchLength) {
		trashedCount += s.trashBatch(partition, batch, set.epochs)
	}
	if err := s.store.GetIndexError(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unmarked[partition] = later; len(later.epochs) == 0 {
		delete(s.unmarked, partition)
	}
	isProtected := s.GetMinimumStamp(partition) >= scope.Epoch && len(set.epochs) > 0
	isDeferred := isProtected || set.isTruncated || s.handOffs.hasRunSince(partition, scope.Epoch) || s.repairs.hasRunSince(partition, scope.Epoch)
	s.lastSweeps[partition] = sweepResult{scope.Epoch, isDeferred, strings.Clone(scope.JobId), trashedCount}
	return &gcpb.SweepResponse{TrashedCopies: uint64(trashedCount), IsDeferred: isDeferred}, nil
}

func (s *Sweeper) trashBatch(partition placement.PartitionID, hashes []block.Hash, epochs map[block.Hash]uint64) (trashedCount int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	minimumStamp := s.GetMinimumStamp(partition)
	for _, hash := range hashes {
		if minimumStamp < epochs[hash] {
			trashedCount += s.store.Trash([]block.Hash{hash}, epochs[hash], s.getTime())
		}
	}
	return trashedCount
}

// ListUnsweptPartitions returns the partitions whose blocks this node holds, or has handed off since epoch, without
// a complete sweep of epoch or later. A crash can restore trashed and dropped copies, also on a former holder.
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

// FlushTrash makes the sweeps durable, and reports the partitions that lack one of epoch or later.
func (s *Sweeper) FlushTrash(epoch uint64) (_ *gcpb.ReclaimResponse, err error) {
	if s.store.Stats().TrashedCount > 0 {
		err = s.store.SyncIndex()
	}
	return &gcpb.ReclaimResponse{UnsweptPartitions: s.ListUnsweptPartitions(epoch)}, err
}

// FollowHistory restores the trash of another history. It waits for a sweep, which may still belong to that history.
func (s *Sweeper) FollowHistory() error {
	s.markMutex.Lock()
	defer s.markMutex.Unlock()
	return s.store.SetHistory(s.getMap().HistoryID)
}

// TrackRepair records that this node lists and copies other holders' blocks of partition until finish is called.
func (s *Sweeper) TrackRepair(partition placement.PartitionID) (finish func()) {
	s.repairs.addRunningCount(partition, 1)
	return func() { s.repairs.addRunningCount(partition, -1) }
}

// TrackWriteBack is TrackRepair for copies that keep their stamps. finish receives the lowest of those.
func (s *Sweeper) TrackWriteBack(partition placement.PartitionID) (finish func(lowestStamp uint64)) {
	return s.repairs.startStampedTransfer(partition)
}

// TrackHandOff records that this node sends or adopts blocks of partition until finish is called.
func (s *Sweeper) TrackHandOff(partition placement.PartitionID) (finish func()) {
	s.handOffs.addRunningCount(partition, 1)
	return func() {
		s.handOffs.observeEpoch(s.getMap().GCEpoch)
		s.handOffs.addRunningCount(partition, -1)
	}
}

// GetCondemnation returns the test of whether a live block of partition is condemned, or nil if
// none is. A scan that starts afterwards sees what every sweep under an older map has trashed.
func (s *Sweeper) GetCondemnation(partition placement.PartitionID) (isCondemned func(segment.Info) bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	set, minimumStamp := s.unmarked[partition], s.GetMinimumStamp(partition)
	if len(set.epochs) == 0 || set.historyID != s.getMap().HistoryID {
		return nil
	}
	return func(stored segment.Info) bool { return max(stored.Stamp, minimumStamp) < set.epochs[stored.Hash] }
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

// GetMinimumStamp returns the stamp that every block of partition is treated as having at least.
func (s *Sweeper) GetMinimumStamp(partition placement.PartitionID) uint64 {
	return max(s.startEpoch, s.damageEpochs[partition].Load(), s.getMap().Table[partition].StampEpoch)
}

func (s *Sweeper) checkScope(scope *gcpb.Scope) (placement.PartitionID, error) {
	clusterMap := s.getMap()
	if scope == nil || int(scope.Partition) >= len(clusterMap.Table) {
		return 0, rpc.Errorf(rpc.InvalidArgument, "scope must name one of %d partitions", len(clusterMap.Table))
	}
	return placement.PartitionID(scope.Partition), checkHistory(clusterMap, scope.HistoryId)
}

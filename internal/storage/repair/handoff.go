package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// handOff moves this node's surplus copies of a partition to its members.
func (r *Replica) handOff(ctx context.Context, partition placement.PartitionID) error {
	clusterMap := r.config.Cluster.Map()
	entry, err := r.installVersion(ctx, makeScope(clusterMap.Table[partition]))
	if err != nil {
		return err
	}
	if entry.IsMember(r.config.NodeID) || entry.IsIncoming(r.config.NodeID) {
		return ErrStaleVersion
	}
	// Until the members have reconciled they pull from this node, and adoption would copy twice. A former
	// member does not wait for a full one, which may get space only through such handoffs.
	isPulling := func(nodeID string) bool {
		return !slices.Contains(entry.Reconciled, nodeID) && (!clusterMap.Nodes[nodeID].IsFull || !entry.IsFormerMember(r.config.NodeID))
	}
	if !slices.ContainsFunc(entry.Members, isPulling) && clusterMap.CountUp(entry.Members) == placement.MemberCount {
		moveWindow := r.writeBackWindow
		if !entry.IsIntake(r.config.NodeID) {
			moveWindow = r.handOffWindow
			defer r.config.TrackHandOff(partition)()
		}
		for _, listed := range r.splitPartition(partition, uint64(r.config.Store.Count(partition))) {
			if err := moveWindow(ctx, entry, listed); err != nil {
				return err
			}
		}
	}
	if entry.IsFormerMember(r.config.NodeID) && r.config.Store.Count(partition) == 0 {
		r.config.Cluster.ReportEmpty(partition, entry.Version)
	}
	return nil
}

func (r *Replica) handOffWindow(ctx context.Context, entry *placement.Partition, listed window) error {
	retained, condemned, err := r.listWindow(ctx, listed, heldCopies)
	if err != nil {
		return err
	}
	return r.handOffRefs(ctx, entry, append(retained, condemned...), throttle.Maintenance)
}

// handOffRefs hands off refs in batches. class is throttle.Maintenance or throttle.WriteBack.
func (r *Replica) handOffRefs(ctx context.Context, entry *placement.Partition, refs block.List, class throttle.Class) (err error) {
	for len(refs) > 0 && err == nil {
		batchBytes := throttle.MaxBatchBytes
		if class != throttle.WriteBack {
			batchBytes = r.config.Throttle.BatchBytes()
		}
		var batch block.List
		batch, refs = cutBatch(refs, batchBytes)
		err = r.handOffBatch(ctx, entry, batch, class == throttle.WriteBack)
	}
	return err
}

// handOffBatch drops the blocks of batch that every member pins and verifies after prepareDrop.
// A block is kept if it was pinned here, the partition version changed, or another handoff of the
// partition began in the meantime.
func (r *Replica) handOffBatch(ctx context.Context, entry *placement.Partition, batch block.List, isWriteBack bool) error {
	generation, epoch := r.prepareDrop(entry.ID, batch, isWriteBack)
	if isWriteBack && epoch < r.config.GetMinimumStamp(entry.ID) {
		return fmt.Errorf("the minimum stamp of partition %d has risen above epoch %d since its listing", entry.ID, epoch)
	}
	// Members that have not reconciled may lack blocks, which the others then need not verify.
	members := slices.SortedStableFunc(slices.Values(entry.Members), func(x, y string) int {
		return min(slices.Index(entry.Reconciled, x), 0) - min(slices.Index(entry.Reconciled, y), 0)
	})
	for _, member := range members {
		request := &repairpb.AdoptRequest{Scope: makeScope(entry), Source: r.config.NodeID, Epoch: epoch, Refs: batch.Pack(), IsWriteBack: isWriteBack}
		response, err := r.config.GetPeer(member).Adopt(ctx, request)
		if err != nil {
			return fmt.Errorf("hand off to %s: %w", member, err)
		}
		if len(response.IsPinned) != len(batch) {
			return fmt.Errorf("%s answered for %d blocks, expected %d", member, len(response.IsPinned), len(batch))
		}
		var pinned block.List
		for index, isPinned := range response.IsPinned {
			if isPinned {
				pinned = append(pinned, batch[index])
			}
		}
		if batch = pinned; len(batch) == 0 {
			return nil
		}
	}
	r.dropMutex.Lock()
	defer r.dropMutex.Unlock()
	if r.dropGenerations[entry.ID] != generation || r.config.Cluster.Map().Table[entry.ID].Version != entry.Version {
		return ErrStaleVersion
	}
	r.droppedBlocks.Add(uint64(r.config.Store.Drop(listHashes(batch))))
	return nil
}

func listHashes(refs block.List) []block.Hash {
	hashes := make([]block.Hash, len(refs))
	for index, ref := range refs {
		hashes[index] = ref.Hash
	}
	return hashes
}

// prepareDrop flags batch in the store and returns the epoch that the members' pins must reach.
// The stamps are read after the flags are set, so they cover every pin that does not clear a flag.
func (r *Replica) prepareDrop(partition placement.PartitionID, batch block.List, isWriteBack bool) (generation, epoch uint64) {
	hashes := listHashes(batch)
	r.dropMutex.Lock()
	defer r.dropMutex.Unlock()
	r.dropGenerations[partition]++
	r.config.Store.PrepareDrop(hashes)
	if !isWriteBack {
		epoch = r.config.Cluster.Map().GCEpoch
	}
	for _, hash := range hashes {
		stored, _ := r.config.Store.Lookup(hash)
		epoch = max(epoch, stored.Stamp)
	}
	return r.dropGenerations[partition], epoch
}

// Adopt pins and verifies blocks as a member, copying from request.Source those that it lacks unless it is full.
func (r *Replica) Adopt(ctx context.Context, request *repairpb.AdoptRequest) (*repairpb.AdoptResponse, error) {
	refs, err := unpackBatch(request.Refs)
	if err != nil {
		return nil, err
	}
	entry, err := r.installVersion(ctx, request.Scope)
	if err != nil {
		return nil, err
	}
	if !entry.IsMember(r.config.NodeID) {
		return nil, fmt.Errorf("%s is not a member of partition %d", r.config.NodeID, entry.ID)
	}
	var missing block.List
	epoch, class := request.Epoch, throttle.WriteBack
	if request.IsWriteBack {
		defer r.config.TrackWriteBack(entry.ID)(epoch)
		missing = findUnpinned(r.config.Store, refs, epoch)
	} else {
		defer r.config.TrackHandOff(entry.ID)()
		epoch, class = max(epoch, r.config.Cluster.Map().GCEpoch), throttle.Maintenance
		if missing, err = r.findUnverified(ctx, refs); err != nil {
			return nil, err
		}
	}
	if len(missing) > 0 && !r.config.Cluster.Map().Nodes[r.config.NodeID].IsFull {
		if missing, err = r.copyBlocks(ctx, request.Source, missing, class); err != nil && !errors.Is(err, errUnreadableSource) {
			return nil, err
		}
	}
	response := &repairpb.AdoptResponse{IsPinned: make([]bool, len(refs))}
	for index, ref := range refs {
		response.IsPinned[index] = !slices.Contains(missing, ref) && r.config.Store.Pin(ref, epoch)
	}
	// The pins count only if this node was still a member when it made them.
	if r.config.Cluster.Map().Table[entry.ID].Version != entry.Version {
		return nil, ErrStaleVersion
	}
	return response, nil
}

// findUnverified returns the refs of which this node has no copy with the right hash.
func (r *Replica) findUnverified(ctx context.Context, refs block.List) (missing block.List, err error) {
	results, err := r.VerifyBlocks(ctx, refs, throttle.Maintenance)
	for index, result := range results {
		if result != nil {
			missing = append(missing, refs[index])
		}
	}
	return missing, err
}

package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/placement"
	"github.com/tessera-drive/tessera/internal/repair/repairpb"
)

const (
	// maxSurveyBytes is the largest estimated difference that a Survey copies itself.
	maxSurveyBytes = 256 << 10
	unlimitedBytes = math.MaxUint64
)

var errLargeDifference = errors.New("difference exceeds the survey limit")

// reconciliation is one member's set union with the live holders of one partition version.
type reconciliation struct {
	*Replica
	entry *placement.Partition
	// held lists the local blocks at the start, condemned ones included.
	held block.List
	// sources are the live holders whose blocks differ from the local ones.
	sources []string
	backlog Backlog
}

// copyGroup holds missing blocks that have the same sources.
type copyGroup struct {
	sources []string
	refs    block.List
}

// reconcile copies every block that a live holder has and this node lacks, then reports the
// partition as reconciled. It returns errLargeDifference if that would exceed about maxBytes.
func (r *Replica) reconcile(ctx context.Context, partition placement.PartitionID, maxBytes uint64) error {
	entry, err := r.installVersion(ctx, makeScope(r.config.Cluster.Map().Table[partition]))
	if err != nil {
		return err
	}
	if !entry.IsMember(r.config.NodeID) {
		return ErrStaleVersion
	}
	r.dropMutex.RLock()
	local, condemned := r.config.ListBlocks(partition)
	r.dropMutex.RUnlock()

	union := &reconciliation{Replica: r, entry: entry, held: append(local, condemned...)}
	// An unreachable holder prevents the report, but not the copies from the other holders.
	summaryError := union.compareSummaries(ctx, computeSummary(local))
	r.setBacklog(partition, union.backlog)
	if union.backlog.ByteCount > maxBytes {
		return errLargeDifference
	}
	if len(union.sources) > 0 {
		defer r.config.TrackRepair(partition)()
	}
	groups, err := union.findMissing(ctx, local)
	if err != nil {
		return err
	}
	r.setBacklog(partition, union.backlog)
	for _, group := range groups {
		if err := r.copyGroup(ctx, partition, group); err != nil {
			return err
		}
	}
	r.setBacklog(partition, Backlog{})
	if summaryError == nil && !slices.Contains(entry.Reconciled, r.config.NodeID) {
		r.config.Cluster.ReportReconciled(partition, entry.Version)
	}
	return summaryError
}

// compareSummaries installs the version on every live holder, selects the sources and estimates
// the backlog. A holder that is down is skipped; its return changes the version.
func (u *reconciliation) compareSummaries(ctx context.Context, local *repairpb.Summary) (failures error) {
	clusterMap := u.config.Cluster.Map()
	for _, nodeID := range u.entry.Holders() {
		if nodeID == u.config.NodeID || !clusterMap.IsUp(nodeID) {
			continue
		}
		remote, err := u.config.GetPeer(nodeID).Summarize(ctx, makeScope(u.entry))
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("summarize %s: %w", nodeID, err))
			continue
		}
		if remote.BlockCount == 0 || (remote.Digest == local.Digest && remote.BlockCount == local.BlockCount) {
			continue
		}
		u.sources = append(u.sources, nodeID)
		u.backlog.BlockCount = max(u.backlog.BlockCount, remote.BlockCount-min(remote.BlockCount, local.BlockCount))
		u.backlog.ByteCount = max(u.backlog.ByteCount, remote.ByteCount-min(remote.ByteCount, local.ByteCount))
	}
	return failures
}

// findMissing lists the blocks to copy, those with the fewest sources first.
func (u *reconciliation) findMissing(ctx context.Context, local block.List) ([]copyGroup, error) {
	if len(u.sources) == 0 {
		return nil, nil
	}
	digests := computeDigests(local, chooseBucketCount(uint64(len(local))+u.backlog.BlockCount))
	var groups []copyGroup
	for _, source := range u.sources {
		missing, err := u.listMissing(ctx, source, digests)
		if err != nil {
			return nil, fmt.Errorf("list difference with %s: %w", source, err)
		}
		groups = addSource(groups, source, missing)
	}
	slices.SortStableFunc(groups, func(a, b copyGroup) int { return len(a.sources) - len(b.sources) })
	u.backlog = Backlog{}
	for _, group := range groups {
		u.backlog.BlockCount += uint64(len(group.refs))
		u.backlog.ByteCount += uint64(group.refs.Size())
	}
	return groups, nil
}

func (u *reconciliation) listMissing(ctx context.Context, source string, digests []uint64) (missing block.List, err error) {
	for bucket := uint32(0); int(bucket) < len(digests); {
		page, err := u.config.GetPeer(source).ListDifference(ctx,
			&repairpb.DifferenceRequest{Scope: makeScope(u.entry), Digests: digests, FirstBucket: bucket})
		if err != nil {
			return nil, err
		}
		if page.NextBucket <= bucket {
			return nil, fmt.Errorf("next_bucket %d does not follow bucket %d", page.NextBucket, bucket)
		}
		refs, err := block.UnpackList(page.Refs)
		if err != nil {
			return nil, err
		}
		missing, bucket = append(missing, u.removeHeld(refs)...), page.NextBucket
	}
	return missing, nil
}

// removeHeld returns the refs that this node neither holds nor held at the start. A block that was
// swept since then must not be copied back from a listing that preceded the source's mark.
func (u *reconciliation) removeHeld(refs block.List) block.List {
	missing := make(map[block.Hash]bool, len(refs))
	for _, ref := range refs {
		stored, isFound := u.config.Store.Lookup(ref.Hash)
		missing[ref.Hash] = !isFound || stored.IsTrashed
	}
	for _, ref := range u.held {
		delete(missing, ref.Hash)
	}
	return slices.DeleteFunc(refs, func(ref block.Ref) bool { return !missing[ref.Hash] })
}

// addSource splits groups by whether source holds each block, and adds a group for the blocks in
// held that no earlier source has.
func addSource(groups []copyGroup, source string, held block.List) []copyGroup {
	unassigned := make(map[block.Hash]bool, len(held))
	for _, ref := range held {
		unassigned[ref.Hash] = true
	}
	var result []copyGroup
	for _, group := range groups {
		shared := copyGroup{sources: append(slices.Clip(group.sources), source)}
		others := copyGroup{sources: group.sources}
		for _, ref := range group.refs {
			if unassigned[ref.Hash] {
				unassigned[ref.Hash] = false
				shared.refs = append(shared.refs, ref)
			} else {
				others.refs = append(others.refs, ref)
			}
		}
		result = append(result, shared, others)
	}
	exclusive := slices.DeleteFunc(held, func(ref block.Ref) bool { return !unassigned[ref.Hash] })
	result = append(result, copyGroup{sources: []string{source}, refs: exclusive})
	return slices.DeleteFunc(result, func(group copyGroup) bool { return len(group.refs) == 0 })
}

package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
)

const (
	// maxSurveyBytes is the largest estimated difference that a Survey copies itself.
	maxSurveyBytes = 256 << 10
	unlimitedBytes = math.MaxUint64
	// Looking up a block costs about as much as listing sparseFactor of them.
	sparseFactor = 4
)

var errLargeDifference = errors.New("difference exceeds the survey limit")

// reconciliation is one member's set union with the live holders of one partition version.
type reconciliation struct {
	*Replica
	entry *placement.Partition
	// window is the hash range in progress.
	window window
	// sources are the live holders whose blocks differ from the local ones.
	sources []string
	// isSparse is set if every source has far fewer blocks than this node, as a standby has.
	isSparse bool
	// hasEqualSources is set if the largest source equals another, so that few blocks have only one.
	hasEqualSources bool
	// largestCount is the highest block count of a holder that is listed.
	largestCount uint64
	// backlog estimates what remains to be copied, and copied counts the finished windows.
	backlog, copied Backlog
	// unreadableError prevents the report, but not the copies of the other blocks.
	unreadableError error
}

// copyGroup holds missing blocks that have the same sources.
type copyGroup struct {
	sources []string
	refs    block.List
	// isRebalancing makes the copy yield to repair.
	isRebalancing bool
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
	_, err = r.mergeHolders(ctx, entry, maxBytes)
	if err == nil && !slices.Contains(entry.Reconciled, r.config.NodeID) {
		r.config.Cluster.ReportReconciled(partition, entry.Version)
	}
	return err
}

// mergeHolders copies the blocks that this node lacks from the live holders of entry, and returns their amount.
func (r *Replica) mergeHolders(ctx context.Context, entry *placement.Partition, maxBytes uint64) (Backlog, error) {
	partition := entry.ID
	r.dropMutex.RLock()
	r.dropMutex.RUnlock() //nolint:staticcheck // A drop that starts later sees the version of entry.
	local, err := r.summarizePartition(partition, readableCopies)
	if err != nil {
		return Backlog{}, err
	}
	union := &reconciliation{Replica: r, entry: entry}
	// An unreachable holder prevents the report, but not the copies from the other holders.
	summaryError := union.compareSummaries(ctx, local)
	r.setBacklog(partition, union.backlog)
	if union.backlog.ByteCount > maxBytes {
		return Backlog{}, errLargeDifference
	}
	if len(union.sources) > 0 {
		defer r.config.TrackRepair(partition)()
		windows, sourceLimits := r.splitPartition(partition, union.largestCount), []int{len(union.sources)}
		if len(windows) > 1 && len(union.sources) > 1 && !union.hasEqualSources {
			sourceLimits = []int{1, len(union.sources)} // The last copies of every window go first.
		}
		for _, maxSourceCount := range sourceLimits {
			for _, union.window = range windows {
				if err := union.mergeWindow(ctx, maxSourceCount); err != nil {
					return Backlog{}, err
				}
			}
		}
	}
	r.setBacklog(partition, Backlog{})
	return union.copied, errors.Join(summaryError, union.unreadableError)
}

// mergeWindow copies the missing blocks of the window that have at most maxSourceCount sources.
func (u *reconciliation) mergeWindow(ctx context.Context, maxSourceCount int) error {
	findGroups := u.findMissingByDigests
	if u.isSparse {
		findGroups = u.findMissingByLookups
	}
	groups, err := findGroups(ctx)
	if err != nil {
		return err
	}
	groups = slices.DeleteFunc(groups, func(group copyGroup) bool { return len(group.sources) > maxSourceCount })
	var missing Backlog
	for _, group := range groups {
		missing.BlockCount += uint64(len(group.refs))
		missing.ByteCount += uint64(group.refs.Size())
	}
	u.backlog = Backlog{max(u.backlog.BlockCount, missing.BlockCount), max(u.backlog.ByteCount, missing.ByteCount)}
	u.setBacklog(u.entry.ID, u.backlog)
	for _, group := range groups {
		group.isRebalancing = isRebalancing(u.config.Cluster.Map(), u.entry.ID, u.config.NodeID)
		if err := u.copyGroup(ctx, u.entry.ID, group); errors.Is(err, errUnreadableSource) {
			u.unreadableError = err
		} else if err != nil {
			return err
		}
	}
	u.backlog = Backlog{u.backlog.BlockCount - missing.BlockCount, u.backlog.ByteCount - missing.ByteCount}
	u.copied = Backlog{u.copied.BlockCount + missing.BlockCount, u.copied.ByteCount + missing.ByteCount}
	return nil
}

// compareSummaries installs the version on every live holder, selects the sources and estimates
// the backlog. A holder that is down is skipped; its return changes the version.
func (u *reconciliation) compareSummaries(ctx context.Context, local *repairpb.Summary) (failures error) {
	clusterMap := u.config.Cluster.Map()
	var largest *repairpb.Summary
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
		if u.sources = append(u.sources, nodeID); remote.BlockCount > largest.GetBlockCount() {
			largest, u.hasEqualSources = remote, false
		} else if remote.BlockCount == largest.BlockCount && remote.Digest == largest.Digest {
			u.hasEqualSources = true
		}
		u.backlog.BlockCount = max(u.backlog.BlockCount, remote.BlockCount-min(remote.BlockCount, local.BlockCount))
		u.backlog.ByteCount = max(u.backlog.ByteCount, remote.ByteCount-min(remote.ByteCount, local.ByteCount))
	}
	u.largestCount = largest.GetBlockCount()
	if u.isSparse = u.largestCount*sparseFactor <= local.BlockCount; !u.isSparse {
		u.largestCount = max(u.largestCount, local.BlockCount)
	}
	return failures
}

// findMissingByDigests lists the local window, and the buckets in which the sources differ from it.
func (u *reconciliation) findMissingByDigests(ctx context.Context) ([]copyGroup, error) {
	local, condemned, err := u.listWindow(ctx, u.window, readableCopies)
	if err != nil {
		return nil, err
	}
	wasHeld := make(map[block.Hash]bool, len(local)+len(condemned))
	for _, ref := range append(condemned, local...) {
		wasHeld[ref.Hash] = true
	}
	return u.findMissing(ctx, local, func(hash block.Hash) bool { return !wasHeld[hash] })
}

// findMissingByLookups lists only the sources. Its first listing shows which blocks this node lacks before the second.
func (u *reconciliation) findMissingByLookups(ctx context.Context) ([]copyGroup, error) {
	groups, err := u.findMissing(ctx, nil, func(block.Hash) bool { return true })
	if err != nil || len(groups) == 0 {
		return nil, err
	}
	wasAbsent := map[block.Hash]bool{}
	for _, group := range groups {
		for _, ref := range group.refs {
			wasAbsent[ref.Hash] = true
		}
	}
	return u.findMissing(ctx, nil, func(hash block.Hash) bool { return wasAbsent[hash] })
}

// findMissing lists the blocks of the window to copy, those with the fewest sources first. wasAbsent reports whether this node
// lacked a block before the call. One that it has swept since must not be copied back from a listing that preceded the source's mark.
func (u *reconciliation) findMissing(ctx context.Context, local block.List, wasAbsent func(block.Hash) bool) ([]copyGroup, error) {
	digests := computeDigests(local, chooseBucketCount(u.largestCount/uint64(u.window.count)))
	var groups []copyGroup
	for _, source := range u.sources {
		missing, err := u.listMissing(ctx, source, digests, wasAbsent)
		if err != nil {
			return nil, fmt.Errorf("list difference with %s: %w", source, err)
		}
		groups = addSource(groups, source, missing)
	}
	slices.SortStableFunc(groups, func(a, b copyGroup) int { return len(a.sources) - len(b.sources) })
	return groups, nil
}

func (u *reconciliation) listMissing(ctx context.Context, source string, digests []uint64, wasAbsent func(block.Hash) bool) (missing block.List, err error) {
	for bucket := uint32(0); int(bucket) < len(digests); {
		page, err := u.config.GetPeer(source).ListDifference(ctx, &repairpb.DifferenceRequest{
			Scope: makeScope(u.entry), Digests: digests, FirstBucket: bucket, Window: uint32(u.window.number), WindowCount: uint32(u.window.count),
		})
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
		missing, bucket = append(missing, u.removeHeld(refs, wasAbsent)...), page.NextBucket
	}
	return missing, nil
}

// removeHeld returns the refs that this node neither holds nor held at the start.
func (u *reconciliation) removeHeld(refs block.List, wasAbsent func(block.Hash) bool) block.List {
	return slices.DeleteFunc(refs, func(ref block.Ref) bool {
		if !wasAbsent(ref.Hash) {
			return true
		}
		stored, isFound := u.config.Store.Lookup(ref.Hash)
		return isFound && !stored.IsTrashed
	})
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

package fsck

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const (
	monitorInterval = 250 * time.Millisecond
	// A partition that stays due is checked again after a delay that doubles between these bounds.
	minRecheckDelay, maxRecheckDelay = time.Second, 10 * time.Minute
	// The lost blocks are looked for again after this multiple of the time that it took, and at least minRecheckDelay.
	reviewIdleFactor = 10
	// maxParallelReports share map versions.
	maxParallelReports = 256
	// A round checks this many partitions or this fraction of the table, so a failure or a new leader repeats little.
	minRoundLength, maxRoundCount = 256, 64
)

// Monitor checks the indexes of suspect and incomplete partitions, and keeps the shards' lists of
// lost blocks and their summary in the map. All its durable state is there, so any leader can continue.
type Monitor struct {
	Checker
	Environment jobs.Environment

	backoffs   map[placement.PartitionID]backoff
	reviewTime time.Time
	// fenceEpoch is an epoch below which every shard of fenceHistoryID refuses pins.
	fenceEpoch     uint64
	fenceHistoryID string
}

// backoff delays the next check of a partition for as long as its cause is the same.
type backoff struct {
	cause   checkCause
	delay   time.Duration
	dueTime time.Time
}

// checkCause changes with everything that can change the result of a check.
type checkCause struct {
	partitionVersion, suspectVersion           uint64
	isReconciled, needsVerification, hasLosses bool
}

// Run works while isLeader reports true, until ctx ends.
func (m *Monitor) Run(ctx context.Context, logger *slog.Logger, isLeader func() bool) {
	for wait.Sleep(ctx, monitorInterval) == nil {
		if !isLeader() {
			m.backoffs = nil
		} else if err := m.RunRound(ctx); err != nil && wait.Sleep(ctx, minRecheckDelay) == nil {
			logger.Warn("the check for lost blocks failed and will be retried", "error", err)
		}
	}
}

// selectPartitions returns the partitions to check now, and the backoffs that apply after that check.
func (m *Monitor) selectPartitions(clusterMap *clustermap.Map) (isDue map[placement.PartitionID]bool, backoffs map[placement.PartitionID]backoff) {
	isDue, backoffs = map[placement.PartitionID]bool{}, map[placement.PartitionID]backoff{}
	var due []placement.PartitionID
	for _, partition := range clusterMap.Table {
		cause := checkCause{
			partition.Version, clusterMap.Losses.Suspects[partition.ID],
			partition.IsReconciled(), clusterMap.NeedsVerification(partition), clusterMap.Losses.Summary != nil,
		}
		if cause.suspectVersion == 0 && !cause.needsVerification {
			continue
		}
		current := m.backoffs[partition.ID]
		if current.cause != cause {
			current = backoff{cause: cause}
		}
		if m.Environment.Now().After(current.dueTime) {
			due = append(due, partition.ID)
		}
		backoffs[partition.ID] = current
	}
	slices.SortStableFunc(due, func(a, b placement.PartitionID) int { return backoffs[a].dueTime.Compare(backoffs[b].dueTime) })
	for _, partition := range due[:min(len(due), max(minRoundLength, len(clusterMap.Table)/maxRoundCount))] {
		current := backoffs[partition]
		current.delay = retry.Backoff{Initial: minRecheckDelay, Max: maxRecheckDelay}.GetNextDelay(current.delay)
		current.dueTime = m.Environment.Now().Add(current.delay)
		isDue[partition], backoffs[partition] = true, current
	}
	return isDue, backoffs
}

// findDamage checks the indexes of the selected partitions on all metadata nodes, and records the lost blocks.
func (m *Monitor) findDamage(ctx context.Context, selected map[placement.PartitionID]bool) (map[placement.PartitionID]finding, error) {
	run, err := jobs.NewUnstoredRun(m.Environment, nil)
	if err != nil {
		return nil, err
	}
	findings := map[placement.PartitionID]finding{}
	run.BeginPass(func(partition placement.PartitionID) bool { return selected[partition] }, func() {})
	return findings, jobs.Distribute(ctx, run, MethodCheckSlice,
		func() sliceTask { return sliceTask{IndexOnly: true, IsAutomatic: true} },
		func(result checkResult) { maps.Copy(findings, result.Findings) })
}

// RunRound checks some of the partitions that are due. Calls must not overlap.
func (m *Monitor) RunRound(ctx context.Context) error {
	clusterMap := m.Control.Map()
	if clusterMap.GetPendingRestore() != "" {
		return nil // The blocks that it has yet to write are not lost.
	}
	isDue, backoffs := m.selectPartitions(clusterMap)
	if len(isDue) == 0 && (clusterMap.Losses.Summary == nil || m.Environment.Now().Before(m.reviewTime)) {
		return nil
	}
	if len(isDue) > 0 {
		if err := m.Shards.VisitShards(ctx, func(ctx context.Context, shardIndex int) error {
			return m.releaseRestoredReferences(ctx, clusterMap, shardIndex)
		}); err != nil {
			return err
		}
	}
	findings, err := m.findDamage(ctx, isDue)
	if err != nil {
		return err
	}
	startTime := m.Environment.Now()
	summary, err := m.reviewLosses(ctx, clusterMap.Losses.Summary)
	if err != nil {
		return err
	}
	m.reviewTime = m.Environment.Now().Add(max(reviewIdleFactor*m.Environment.Now().Sub(startTime), minRecheckDelay))
	var checked []placement.PartitionID
	for _, partition := range slices.Sorted(maps.Keys(isDue)) {
		// While the count is too high, only the suspicion keeps the remaining holders from being removed.
		if found := findings[partition]; !found.HasUnreachableBlocks && !found.IsOvercounted {
			checked = append(checked, partition)
		}
	}
	if err := m.Control.ReportLosses(ctx, summary, checked, clusterMap.Version); err != nil {
		return err
	}
	var verified []*placement.Partition
	requiredFence := uint64(0)
	for _, partition := range checked {
		entry := clusterMap.Table[partition]
		switch _, isDamaged := findings[partition]; {
		case isDamaged || !clusterMap.NeedsVerification(entry):
		case m.fenceHistoryID == clusterMap.HistoryID && m.fenceEpoch > entry.StampEpoch:
			verified = append(verified, entry)
		default:
			// A save that has pins on the absent disks can still commit. The next round repeats the check behind a fence.
			requiredFence = max(requiredFence, entry.StampEpoch+1)
			delete(backoffs, partition)
		}
	}
	for batch := range slices.Chunk(verified, maxParallelReports) {
		if err := m.Environment.RunWorkers(ctx, len(batch), func(ctx context.Context, index int) error {
			return m.Control.ReportVerified(ctx, batch[index].ID, batch[index].Version)
		}); err != nil {
			return err
		}
	}
	if requiredFence > 0 {
		err = m.raiseFences(ctx, requiredFence)
	}
	if err == nil {
		m.backoffs = backoffs
		_, err = m.Control.Refresh(ctx)
	}
	return err
}

// raiseFences makes every shard refuse pins below epoch, which it begins if necessary. A gateway then pins again.
func (m *Monitor) raiseFences(ctx context.Context, epoch uint64) error {
	clusterMap := m.Control.Map()
	if clusterMap.GCEpoch < epoch {
		if err := m.Control.ExpirePins(ctx); err != nil {
			return fmt.Errorf("begin epoch %d: %w", epoch, err)
		}
	}
	if err := m.Shards.VisitShards(ctx, func(ctx context.Context, shardIndex int) error { return m.Shards.RaiseFence(ctx, shardIndex, epoch) }); err != nil {
		return fmt.Errorf("fence the shards at epoch %d: %w", epoch, err)
	}
	m.fenceEpoch, m.fenceHistoryID = epoch, clusterMap.HistoryID
	return nil
}

func (m *Monitor) releaseRestoredReferences(ctx context.Context, clusterMap *clustermap.Map, shardIndex int) error {
	// A restored backup may hold an unfinished purge whose blocks have been erased since. They are not lost.
	if err := m.Shards.FinishPurges(ctx, shardIndex); err != nil {
		return fmt.Errorf("finish the purges of shard %d: %w", shardIndex, err)
	}
	// Nor are those of its unfinished uploads, which the suspended GC does not expire.
	if clusterMap.HistoryUnixMs != 0 {
		if err := m.Shards.ExpirePages(ctx, shardIndex, time.UnixMilli(clusterMap.HistoryUnixMs)); err != nil {
			return fmt.Errorf("expire the staged pages of earlier histories in shard %d: %w", shardIndex, err)
		}
	}
	return nil
}

func (c Checker) recordInShards(ctx context.Context, refs block.List, areLost bool) error {
	return c.Shards.VisitShards(ctx, func(ctx context.Context, shardIndex int) error {
		if err := c.Shards.RecordLostBlocks(ctx, shardIndex, refs, areLost); err != nil {
			return fmt.Errorf("record %d blocks in shard %d: %w", len(refs), shardIndex, err)
		}
		return nil
	})
}

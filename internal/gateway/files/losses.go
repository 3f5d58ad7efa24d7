package files

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

const (
	// While the cluster shows a loss, a gateway reports each partition at most once in lossReportInterval.
	lossReportInterval = time.Minute
	lossReportTimeout  = 2 * time.Second
)

// lossReporter remembers when the gateway last reported each partition.
type lossReporter struct {
	mu          sync.Mutex
	reportTimes map[placement.PartitionID]time.Time
}

func (r *lossReporter) admitReport(partition placement.PartitionID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.reportTimes[partition]) < lossReportInterval {
		return false
	}
	if r.reportTimes == nil {
		r.reportTimes = map[placement.PartitionID]time.Time{}
	}
	r.reportTimes[partition] = time.Now()
	return true
}

// explainReadError reports a block that no holder has as lost, unless checkAccess shows that a purge has overtaken the read.
func (s *Service) explainReadError(ctx context.Context, ref block.Ref, readError error, checkAccess func(context.Context) error) error {
	if !errors.Is(readError, chain.ErrNotFound) {
		return readError
	}
	if err := checkAccess(ctx); err != nil {
		return err
	}
	s.reportLostBlocks(ctx, []block.Hash{ref.Hash})
	return api.NewProblem(api.CodeBlockLost, "block %s has no valid copy; it returns when a device that holds the bytes syncs or saves them", ref.Hash)
}

// reportLostBlocks makes the cluster unhealthy until the partitions of hashes, which are referenced, have been checked.
func (s *Service) reportLostBlocks(ctx context.Context, hashes []block.Hash) {
	if len(hashes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lossReportTimeout)
	defer cancel()
	current, err := s.control.Refresh(ctx)
	if err != nil {
		return // The status is not healthy without the control group, and the storage nodes report the damage later.
	}
	var suspects []placement.PartitionID
	for _, hash := range hashes {
		partition := current.Table.Locate(hash).ID
		isShown := current.Losses.Summary != nil || current.Losses.Suspects[partition] != 0
		if s.losses.admitReport(partition) || !isShown {
			suspects = append(suspects, partition)
		}
	}
	if len(suspects) == 0 {
		return
	}
	if err := s.control.ReportSuspects(ctx, suspects); err != nil {
		s.runtime.Logger.Error("reporting lost blocks failed", "first_hash", hashes[0], "error", err)
	}
}

// reportMissingBlocks reports the missing blocks of pinError that the caller has not uploaded: an upload
// may have been collected. The shard must have confirmed that the namespace references the others.
func (s *save) reportMissingBlocks(ctx context.Context, pinError error) {
	problem, isProblem := errors.AsType[*api.Problem](pinError)
	if !isProblem || len(problem.MissingBlocks) == 0 {
		return
	}
	isUploaded := map[block.Hash]bool{}
	for ref := range s.proofs.isAttachedByRef {
		isUploaded[ref.Hash] = true
	}
	s.service.reportLostBlocks(ctx, slices.DeleteFunc(slices.Clone(problem.MissingBlocks), func(hash block.Hash) bool { return isUploaded[hash] }))
}

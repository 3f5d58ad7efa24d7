package files

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// Before a user's bytes are erased, these functions prove from the disks that the bytes which stay are readable.

// maxParallelFileVerifications bounds the files that one purge verifies at once.
const maxParallelFileVerifications = 8

// FindLostBlocks returns those of refs, which the namespace references, that have no valid copy on a running node.
// Each of the others then has three verified copies.
func (s *Service) FindLostBlocks(ctx context.Context, request Request, refs block.List) ([]block.Hash, error) {
	round := s.newPinRound(ctx, request)
	defer round.discardProgress()
	result, err := round.verifyRefs(refs)
	return result.Missing, err
}

// FindUnreadableFiles returns the files among versions whose last version has a block without a valid copy.
func (s *Service) FindUnreadableFiles(ctx context.Context, request Request, versions []api.Version) (unreadableFiles []api.FileID, err error) {
	fileIDs := make([]api.FileID, len(versions))
	for index, version := range versions {
		fileIDs[index] = version.FileID
	}
	slices.Sort(fileIDs)
	progress := s.newPinRound(ctx, request)
	defer progress.discardProgress()
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelFileVerifications)
	for _, fileID := range slices.Compact(fileIDs) {
		group.Go(func() error {
			isReadable, err := s.verifyLastVersion(groupContext, request, fileID, progress.getProgress)
			if !isReadable {
				mutex.Lock()
				defer mutex.Unlock()
				unreadableFiles = append(unreadableFiles, fileID)
			}
			return err
		})
	}
	err = group.Wait()
	return unreadableFiles, err
}

func (s *Service) verifyLastVersion(ctx context.Context, request Request, fileID api.FileID, getProgress func() *verificationProgress) (isReadable bool, err error) {
	for refs, err := range s.shards.ListLastVersionBlocks(ctx, request.Scope, fileID) {
		if errors.Is(err, shard.ErrNoContent) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		round := s.newPinRound(ctx, request)
		round.pinBlocks, round.getProgress = s.pinOrReadBlocks, getProgress
		result, err := round.verifyRefs(refs)
		switch {
		case err != nil:
			return false, err
		case len(result.Missing) > 0 && result.HasUnaskedHolders:
			return false, api.NewProblem(api.CodeUnavailable, "the storage nodes that may hold the last version of file ID %d are down; retry later", fileID)
		case len(result.Missing) > 0:
			s.reportLostBlocks(ctx, result.Missing)
			return false, nil
		}
	}
	return true, nil
}

// pinOrReadBlocks accepts a readable block that cannot get three copies, because a purge is what frees the disks for them.
func (s *Service) pinOrReadBlocks(ctx context.Context, refs []block.Ref, mode chain.PinMode) (chain.PinResult, error) {
	result, err := s.blocks.Pin(ctx, refs, mode)
	if !errors.Is(err, chain.ErrFull) && !errors.Is(err, chain.ErrUnavailable) {
		return result, err
	}
	for _, ref := range refs {
		if _, err := s.blocks.Read(ctx, ref); errors.Is(err, chain.ErrNotFound) {
			result.Missing = append(result.Missing, ref.Hash)
		} else if err != nil {
			return result, err
		}
	}
	return result, nil
}

// verifyRefs reads the copies of each distinct block of refs, and replaces the corrupt ones if another is valid.
func (r *pinRound) verifyRefs(refs block.List) (chain.PinResult, error) {
	isQueued := map[block.Ref]bool{}
	for _, ref := range refs {
		if !isQueued[ref] {
			isQueued[ref] = true
			r.addRefs(block.List{ref}, chain.PinVerified)
		}
	}
	r.startQueuedPins()
	_ = r.tasks.Wait() // Tasks report through recordResult.
	return r.getResult()
}

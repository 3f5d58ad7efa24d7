package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/chain"
	"github.com/tessera-drive/tessera/internal/shard"
)

// save is one commit on its way through the gateway. Each attempt pins three
// copies of every block that the commit references, and then proposes the commit
// with the lowest GC epoch among those pins. A write is a pin. The shard decides
// everything else, so a save of new blocks makes no metadata read.
type save struct {
	gateway *Gateway
	call    *call
	commit  shard.Commit
	// attached are the verified blocks whose bytes are in the request.
	attached []chain.Block
	proofs   *proofSet
	// writeEpoch is set for the first attempt if this request has already written every block.
	writeEpoch *uint64
}

// newSave validates what the gateway acts on before the shard sees the operations.
func (g *Gateway) newSave(call *call, operations []api.Operation, attached []chain.Block) (*save, error) {
	if len(operations) > api.MaxOperationsPerCommit {
		return nil, api.NewProblem(api.CodeTooLarge, "commit has %d operations, the limit is %d", len(operations), api.MaxOperationsPerCommit)
	}
	proofs := g.newProofSet(call)
	attached = slices.DeleteFunc(attached, func(received chain.Block) bool {
		isDuplicate := proofs.isAttachedByRef[getRef(received)]
		proofs.isAttachedByRef[getRef(received)] = true
		return isDuplicate
	})
	refCount := 0
	for index := range operations {
		operation := &operations[index]
		if refCount += len(operation.Blocks) + len(operation.Pages); refCount > api.MaxRefsPerCommit {
			return nil, api.NewProblem(api.CodeTooLarge, "commit has more than %d block references and pages", api.MaxRefsPerCommit)
		}
		if err := proofs.addClaims(operation.Blocks); err != nil {
			return nil, err
		}
	}
	commit := shard.Commit{IdempotencyKey: call.getIdempotencyKey(), Operations: operations, Pins: shard.Pins{IsProven: proofs.isProven}}
	return &save{gateway: g, call: call, commit: commit, attached: attached, proofs: proofs}, nil
}

// run returns once the commit is durable or has failed.
func (s *save) run(ctx context.Context) (result api.CommitResult, err error) {
	startTime := time.Now()
	s.gateway.saveCount.Add(1)
	err = s.gateway.retryStalePins(ctx, func() (err error) {
		result, err = s.runAttempt(ctx)
		return err
	})
	if err == nil {
		s.gateway.metrics.saveDuration.Observe(time.Since(startTime).Seconds())
	}
	return result, err
}

func (s *save) runAttempt(ctx context.Context) (api.CommitResult, error) {
	if s.writeEpoch != nil {
		s.commit.Pins.Epoch, s.writeEpoch = *s.writeEpoch, nil
	} else if err := s.obtainPins(ctx); err != nil {
		return s.resolvePinFailure(ctx, err)
	}
	return s.gateway.shards.Commit(ctx, s.call.scope, s.commit)
}

// resolvePinFailure lets the shard's verdict take precedence over pinError. A
// retry of an applied commit then succeeds without storage, and the reply to a
// claim does not reveal whether another namespace has stored the block. The commit
// is proposed, not previewed, so that a conflict is recorded under its idempotency key.
func (s *save) resolvePinFailure(ctx context.Context, pinError error) (api.CommitResult, error) {
	if errors.Is(pinError, chain.ErrOverloaded) {
		return api.CommitResult{}, pinError
	}
	s.commit.Pins.IsIncomplete = true
	result, err := s.gateway.shards.Commit(ctx, s.call.scope, s.commit)
	if errors.Is(err, shard.ErrStalePins) {
		return result, pinError
	}
	return result, err
}

func (s *save) obtainPins(ctx context.Context) (err error) {
	round := s.gateway.newPinRound(ctx, s.call)
	hasSources := false
	for index := range s.commit.Operations {
		operation := &s.commit.Operations[index]
		hasSources = hasSources || operation.Op == api.OpCopy || operation.Op == api.OpRestore
		s.pinOperation(round, operation)
	}
	if hasSources {
		s.pinSources(round)
	}
	round.startQueuedPins()
	if len(s.attached) > 0 {
		epoch, err := s.gateway.writeBlocks(ctx, s.call, s.attached)
		round.recordResult(chain.PinResult{Epoch: epoch}, err)
	}
	s.commit.Pins.Epoch, err = round.waitForEpoch()
	return err
}

// pinOperation pins the blocks that operation names and the request does not carry.
// A dedup hit has its copies verified, so that the device replaces damaged ones.
// Blocks of the base revision and uploaded blocks are pinned from memory.
func (s *save) pinOperation(round *pinRound, operation *api.Operation) {
	var uploaded, claimed block.List
	for _, claim := range operation.Blocks {
		if isAttached, isProven := s.proofs.isAttachedByRef[claim.Ref]; !isProven {
			claimed = append(claimed, claim.Ref)
		} else if !isAttached {
			uploaded = append(uploaded, claim.Ref)
		}
	}
	round.addRefs(uploaded, chain.PinFromMemory)
	if operation.BaseRevision == 0 {
		round.addRefs(claimed, chain.PinVerified)
	} else if len(claimed) > 0 {
		round.startTask(func() {
			isInBase := s.readBaseHashes(round.ctx, operation)
			carried, hits := partitionRefs(claimed, func(ref block.Ref) bool { return isInBase[ref.Hash] })
			round.pinRefs(carried, chain.PinFromMemory)
			round.pinRefs(hits, chain.PinVerified)
		})
	}
	if len(operation.Pages) > 0 {
		isInBase := s.readBaseHashes(round.ctx, operation)
		for _, page := range operation.Pages {
			round.addPage(page, isInBase[page])
		}
	}
}

// readBaseHashes returns the block or page hashes of operation's base revision.
// If that cannot be read the result is empty, which only causes more verification.
func (s *save) readBaseHashes(ctx context.Context, operation *api.Operation) map[block.Hash]bool {
	if operation.BaseRevision == 0 {
		return nil
	}
	selector := shard.Selector{FileID: operation.FileID, Path: operation.Path}
	_, content, _ := s.gateway.shards.OpenFile(ctx, s.call.scope, selector)
	isInBase := make(map[block.Hash]bool, len(content.Blocks)+len(content.Pages))
	for _, ref := range content.Blocks {
		isInBase[ref.Hash] = true
	}
	for _, page := range content.Pages {
		isInBase[page.Hash] = true
	}
	return isInBase
}

// pinSources pins the contents that copies and restores would use. If they change
// before the commit is applied, the shard reports stale pins.
func (s *save) pinSources(round *pinRound) {
	s.commit.Pins.ContentIDs = nil
	preview, err := s.gateway.shards.PreviewCommit(round.ctx, s.call.scope, s.commit)
	// After a refusal the commit is still proposed, which records the verdict under its key.
	if err != nil && api.GetCode(err) == "" {
		round.recordResult(chain.PinResult{}, err)
	}
	for _, source := range preview.Sources {
		s.commit.Pins.ContentIDs = append(s.commit.Pins.ContentIDs, source.ID)
		round.addRefs(source.Blocks, chain.PinFromMemory)
		for _, page := range source.Pages {
			round.addPage(page.Hash, true)
		}
	}
}

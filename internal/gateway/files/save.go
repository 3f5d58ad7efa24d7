package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// save is one commit on its way through the gateway. Each attempt pins three
// copies of every block that the commit references, and then proposes the commit
// with the lowest GC epoch among those pins. A write is a pin. The shard decides
// everything else, so a save of new blocks makes no metadata read.
type save struct {
	service *Service
	request Request
	commit  shard.Commit
	// attached are the verified blocks whose bytes are in the request.
	attached []chain.Block
	proofs   *proofSet
	// requiresCurrentSources is set once an attempt has used sources that may be stale.
	requiresCurrentSources bool
}

// Commit returns once commit is durable or refused. attached are verified blocks that its operations name.
func (s *Service) Commit(ctx context.Context, request Request, commit api.CommitRequest, attached []chain.Block) (api.CommitResult, error) {
	if err := refuseUnusedFields(commit.Operations); err != nil {
		return api.CommitResult{}, err
	}
	save, err := s.newSave(request, commit.Operations, attached)
	if err != nil {
		return api.CommitResult{}, err
	}
	save.commit.KeepLogs = commit.KeepLogs || !mayReplaceDatabase(commit.Operations, save.attached)
	return save.run(ctx)
}

// refuseUnusedFields refuses a field that its operation would ignore. A put with a source would otherwise save an empty file.
func refuseUnusedFields(operations []api.Operation) error {
	for index := range operations {
		var fields string
		switch operation := &operations[index]; {
		case operation.Op != api.OpMove && (operation.Destination != "" || operation.DestinationParentID != 0):
			fields = "destination or destination_parent_id"
		case operation.Op != api.OpCopy && (operation.Source != "" || operation.SourceFileID != 0):
			fields = "source or source_file_id"
		case operation.Op != api.OpCopy && operation.Op != api.OpRestore && operation.SourceRevision != 0:
			fields = "source_revision"
		default:
			continue
		}
		problem := api.NewProblem(api.CodeInvalidRequest, "op %.50q does not accept %s", operations[index].Op, fields)
		problem.OperationIndex = new(index)
		return problem
	}
	return nil
}

// newSave validates what the gateway acts on before the shard sees the operations.
func (s *Service) newSave(request Request, operations []api.Operation, attached []chain.Block) (*save, error) {
	if len(operations) > api.MaxOperationsPerCommit {
		return nil, api.NewProblem(api.CodeTooLarge, "commit has %d operations, the limit is %d", len(operations), api.MaxOperationsPerCommit)
	}
	proofs := s.newProofSet(request)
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
	commit := request.newCommit(operations...)
	commit.Pins.IsProven = proofs.isProven
	if len(attached) > 0 {
		if err := cmp.Or(commit.Validate(), refuseUnusedBlocks(operations, attached)); err != nil {
			return nil, err
		}
	}
	return &save{service: s, request: request, commit: commit, attached: attached, proofs: proofs}, nil
}

// refuseUnusedBlocks refuses an attached block that no operation names, which would be stored for nothing.
func refuseUnusedBlocks(operations []api.Operation, attached []chain.Block) error {
	isNamed := make(map[block.Hash]bool, len(attached))
	for index := range operations {
		for _, claim := range operations[index].Blocks {
			isNamed[claim.Hash] = true
		}
	}
	for _, received := range attached {
		if !isNamed[received.Hash] {
			return api.NewProblem(api.CodeInvalidRequest, "attached block %s is not in the blocks of any operation", received.Hash)
		}
	}
	return nil
}

// run returns once the commit is durable or has failed.
func (s *save) run(ctx context.Context) (result api.CommitResult, err error) {
	if s.request.CommitContent != nil {
		return s.runContentCommit(ctx)
	}
	startTime := time.Now()
	err = s.service.retryStalePins(ctx, func() (err error) {
		result, err = s.runAttempt(ctx)
		return err
	})
	s.service.editors.recordOutcome(s.request.Scope, err)
	if err == nil {
		s.service.metrics.saveDuration.Observe(time.Since(startTime).Seconds())
	}
	return result, err
}

func (s *save) runAttempt(ctx context.Context) (api.CommitResult, error) {
	wereSourcesCurrent, pinned := s.requiresCurrentSources, s.service.newPinSnapshot()
	startTime := time.Now()
	err := s.obtainPins(ctx, false)
	if s.requiresCurrentSources != wereSourcesCurrent && api.GetCode(err) == api.CodeMissingBlocks {
		err = s.obtainPins(ctx, false) // The blocks of a stale source may have been purged.
	}
	if err == nil {
		err = s.service.renewPins(pinned, func() error { return s.obtainPins(ctx, true) })
	}
	if err != nil {
		return s.resolvePinFailure(ctx, err)
	}
	proposalTime := time.Now()
	result, err := s.proposeCommit(ctx)
	if api.GetCode(err) == api.CodeQuotaExceeded && s.mayOverestimateUsage() {
		if s.commit.Pins.UncountedSize, err = s.measureUncountedSize(ctx); err == nil {
			result, err = s.proposeCommit(ctx)
		}
	}
	s.service.metrics.blockPhase.Observe(proposalTime.Sub(startTime).Seconds())
	s.service.metrics.commitPhase.Observe(time.Since(proposalTime).Seconds())
	return result, err
}

// resolvePinFailure lets the shard's verdict take precedence over pinError. A
// retry of an applied commit then succeeds without storage, and the reply to a
// claim does not reveal whether another namespace has stored the block. The commit
// is proposed, not previewed, so that a conflict is recorded under its idempotency key.
func (s *save) resolvePinFailure(ctx context.Context, pinError error) (api.CommitResult, error) {
	if errors.Is(pinError, chain.ErrOverloaded) || errors.Is(pinError, admission.ErrOverloaded) {
		return api.CommitResult{}, pinError
	}
	s.commit.Pins.IsIncomplete = true
	result, err := s.service.shards.Commit(ctx, s.request.Scope, s.commit)
	if errors.Is(err, shard.ErrStalePins) {
		s.reportMissingBlocks(ctx, pinError)
		return result, pinError
	}
	return result, err
}

func (s *save) obtainPins(ctx context.Context, isRenewal bool) (err error) {
	round := s.service.newPinRound(ctx, s.request)
	round.isRenewal, round.attached = isRenewal, s.attached
	round.writeBlocks = func(blocks []chain.Block) (uint64, error) { return s.service.writeBlocks(ctx, s.request, blocks) }
	for index := range s.commit.Operations {
		operation := &s.commit.Operations[index]
		round.hasSources = round.hasSources || operation.Op == api.OpCopy || operation.Op == api.OpRestore
		s.pinOperation(round, operation)
	}
	if round.hasSources {
		s.pinSources(round)
	}
	round.startQueuedPins()
	if !isRenewal {
		round.writeAttached(s.attached)
	}
	s.commit.Pins.Epoch, err = round.waitForEpoch()
	return err
}

// pinOperation pins the blocks that operation names and the request does not carry.
// A dedup hit has its copies verified, so that the device replaces damaged ones.
// Uploaded blocks are pinned from memory.
func (s *save) pinOperation(round *pinRound, operation *api.Operation) {
	var uploaded, claimed block.List
	for _, claim := range operation.Blocks {
		if isAttached, isProven := s.proofs.isAttachedByRef[claim.Ref]; !isProven {
			claimed = append(claimed, claim.Ref)
		} else if !isAttached || round.isRenewal {
			uploaded = append(uploaded, claim.Ref)
		}
	}
	round.addRefs(uploaded, chain.PinFromMemory)
	// Within carriedVerificationBytes every block is verified, whether or not the base has it.
	if operation.BaseRevision == 0 || round.tryReserveVerification(claimed.Size()) {
		round.addRefs(claimed, chain.PinVerified)
	} else if len(claimed) > 0 {
		round.startTask(func() {
			isInBase := s.readBaseHashes(round.ctx, operation)
			carried, hits := partitionRefs(claimed, func(ref block.Ref) bool { return isInBase[ref.Hash] })
			round.pinCarriedRefs(carried, round.pinRefs)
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
	_, content, _ := s.service.shards.OpenFile(ctx, s.request.Scope, selector)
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
	previewCommit := s.service.shards.PreviewCommit
	if !s.requiresCurrentSources {
		previewCommit, s.requiresCurrentSources = s.service.shards.PreviewCommitWithoutQuorum, true
	}
	preview, err := previewCommit(round.ctx, s.request.Scope, s.commit)
	// After a refusal the commit is still proposed, which records the verdict under its key.
	if err != nil && api.GetCode(err) == "" {
		round.recordResult(chain.PinResult{}, err)
	}
	for _, source := range preview.Sources {
		s.commit.Pins.ContentIDs = append(s.commit.Pins.ContentIDs, source.ID)
		round.pinCarriedRefs(source.Blocks, round.addRefs)
		for _, page := range source.Pages {
			round.addPage(page.Hash, true)
		}
	}
}

package files

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/chain"
	"github.com/tessera-drive/tessera/internal/transport/route"
)

const (
	maxParallelPins    = 16
	verifiedBatchBytes = 16 << 20
	// carriedVerificationBytes of the blocks that a commit carries over are verified before it is acknowledged.
	carriedVerificationBytes = 16 << 20
	// maxPinAttempts is reached only if GC cycles overtake one save repeatedly.
	maxPinAttempts    = 16
	mapRefreshTimeout = 500 * time.Millisecond
)

// proofSet holds the blocks whose bytes the caller has sent, in this request or
// for an upload token. Any other block must already belong to the namespace.
type proofSet struct {
	secret clustermap.Secret
	user   string
	signer *clustermap.UploadTokenSigner // created for the first token
	// isAttachedByRef has every proven block, and tells whether its bytes are in this request.
	isAttachedByRef map[block.Ref]bool
}

func (s *Service) newProofSet(request Request) *proofSet {
	return &proofSet{secret: s.control.Map().Secret, user: request.User, isAttachedByRef: map[block.Ref]bool{}}
}

// addClaims validates claims and records those with a valid token. An invalid
// token proves nothing, so the reply asks for that block like any missing one.
func (p *proofSet) addClaims(claims []api.BlockClaim) error {
	for _, claim := range claims {
		if err := ValidateRef(claim.Ref); err != nil {
			return err
		}
		if claim.Token == "" || p.isProven(claim.Ref) {
			continue
		}
		if p.signer == nil {
			p.signer = p.secret.NewUploadTokenSigner(p.user)
		}
		if p.signer.IsValid(claim) {
			p.isAttachedByRef[claim.Ref] = false
		}
	}
	return nil
}

func (p *proofSet) isProven(ref block.Ref) bool {
	_, isProven := p.isAttachedByRef[ref]
	return isProven
}

// pinRound collects the pins for one attempt of a commit or page.
type pinRound struct {
	service *Service
	ctx     context.Context
	request Request
	tasks   errgroup.Group
	// pinBlocks is chain.Client.Pin.
	pinBlocks func(context.Context, []block.Ref, chain.PinMode) (chain.PinResult, error)
	// attached are the blocks whose bytes are in the request. writeBlocks stores those that a pin reports as missing.
	attached    []chain.Block
	writeBlocks func([]chain.Block) (epoch uint64, err error)

	// queuedRefs is indexed by chain.PinMode.
	queuedRefs [chain.PinAndScrub + 1]block.List
	// carriedBytes counts the blocks that pinCarriedRefs has selected for verification.
	carriedBytes atomic.Int64
	// hasSources is set if the commit copies or restores, so the caller has no bytes to send.
	hasSources bool
	// isRenewal is set if an earlier round of the same attempt has verified the copies.
	isRenewal bool
	// getProgress calls loadProgress once.
	getProgress func() *verificationProgress

	mu struct {
		sync.Mutex
		epoch   uint64
		missing []block.Hash
		err     error
		// isMissingByHash has the hash of every attached block, once any block is missing.
		isMissingByHash map[block.Hash]bool
		// hasUnaskedHolders tells that a node that is down may hold a missing block.
		hasUnaskedHolders bool
	}
}

func (s *Service) newPinRound(ctx context.Context, request Request) *pinRound {
	round := &pinRound{service: s, ctx: ctx, request: request, pinBlocks: s.blocks.Pin}
	round.tasks.SetLimit(maxParallelPins)
	round.mu.epoch, round.getProgress = chain.NoEpoch, sync.OnceValue(round.loadProgress)
	return round
}

// startTask runs task in parallel with the round's other tasks, unless one has failed.
func (r *pinRound) startTask(task func()) {
	if _, err := r.getResult(); err == nil {
		r.tasks.Go(func() error {
			task()
			return nil
		})
	}
}

func (r *pinRound) recordResult(result chain.PinResult, err error) {
	r.request.Monitor.RecordProgress()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.mu.err == nil {
		r.mu.err = err
	}
	r.mu.epoch = min(r.mu.epoch, result.Epoch)
	r.mu.hasUnaskedHolders = r.mu.hasUnaskedHolders || result.HasUnaskedHolders
	if len(result.Missing) > 0 && r.mu.isMissingByHash == nil {
		r.mu.isMissingByHash = make(map[block.Hash]bool, len(r.attached))
		for _, attached := range r.attached {
			r.mu.isMissingByHash[attached.Hash] = false
		}
	}
	for _, hash := range result.Missing {
		if _, isAttached := r.mu.isMissingByHash[hash]; isAttached {
			r.mu.isMissingByHash[hash] = true
		} else if len(r.mu.missing) < api.MaxRefsPerCommit {
			r.mu.missing = append(r.mu.missing, hash)
		}
	}
}

func (r *pinRound) writeAttached(blocks []chain.Block) {
	if len(blocks) > 0 {
		epoch, err := r.writeBlocks(blocks)
		r.recordResult(chain.PinResult{Epoch: epoch}, err)
	}
}

// listMissingAttached returns the attached blocks that a pin has reported as missing, or nil if the round has failed.
func (r *pinRound) listMissingAttached() (missing []chain.Block) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, attached := range r.attached {
		if r.mu.err == nil && r.mu.isMissingByHash[attached.Hash] {
			missing = append(missing, attached)
		}
	}
	return missing
}

func (r *pinRound) getResult() (chain.PinResult, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return chain.PinResult{Epoch: r.mu.epoch, Missing: r.mu.missing, HasUnaskedHolders: r.mu.hasUnaskedHolders}, r.mu.err
}

// addRefs queues refs, so that the blocks of many small files share a call.
func (r *pinRound) addRefs(refs block.List, mode chain.PinMode) {
	r.queuedRefs[mode] = append(r.queuedRefs[mode], refs...)
}

// tryReserveVerification counts size as verified carried bytes, unless that exceeds carriedVerificationBytes.
func (r *pinRound) tryReserveVerification(size int64) bool {
	previous := r.carriedBytes.Load()
	return previous+size <= carriedVerificationBytes && r.carriedBytes.CompareAndSwap(previous, previous+size)
}

// pinCarriedRefs passes the blocks that a commit takes from a base or source to pin, which is addRefs or
// pinRefs. Verifying all of them would make a small edit of a huge file read the file three times.
func (r *pinRound) pinCarriedRefs(refs block.List, pin func(block.List, chain.PinMode)) {
	verifiedCount := 0
	for verifiedCount < len(refs) {
		size := int64(refs[verifiedCount].Size)
		if r.carriedBytes.Add(size)-size >= carriedVerificationBytes {
			break
		}
		verifiedCount++
	}
	pin(refs[:verifiedCount], chain.PinVerified)
	pin(refs[verifiedCount:], chain.PinAndScrub)
}

// startQueuedPins starts to pin what addRefs has queued.
func (r *pinRound) startQueuedPins() {
	for mode, queued := range r.queuedRefs {
		for refs := range queued.Pages() {
			r.startTask(func() { r.pinRefs(refs, chain.PinMode(mode)) })
		}
	}
	clear(r.queuedRefs[:])
}

// addPage pins the blocks of a staged or committed page. If the page is not
// carried over from a base or source but another revision has it, its blocks are
// dedup hits that staging has not verified.
func (r *pinRound) addPage(page block.Hash, isCarriedOver bool) {
	r.startTask(func() {
		refs, isCommitted, err := r.service.shards.DescribePage(r.ctx, r.request.Scope, page)
		switch {
		case err != nil:
			r.recordResult(chain.PinResult{}, err)
		case isCarriedOver:
			r.pinCarriedRefs(refs, r.pinRefs)
		case isCommitted:
			r.pinRefs(refs, chain.PinVerified)
		default:
			r.pinRefs(refs, chain.PinFromMemory)
		}
	})
}

// pinRefs bounds the bytes that one call verifies, so that it ends within the storage timeout.
func (r *pinRound) pinRefs(refs block.List, mode chain.PinMode) {
	if r.isRenewal {
		mode = chain.PinFromMemory
	}
	batchLength := block.PageLength
	if mode == chain.PinVerified && len(refs) > 0 {
		batchLength = int(int64(len(refs)) * verifiedBatchBytes / refs.Size())
	}
	for batch := range slices.Chunk(refs, max(batchLength, 1)) {
		result, err := r.pinBatch(batch, mode)
		if r.recordResult(result, err); err != nil {
			return
		}
	}
}

func (r *pinRound) pinBatch(batch block.List, mode chain.PinMode) (chain.PinResult, error) {
	// A pin copies under-replicated blocks for as long as the disks make progress.
	r.request.Monitor.SuspendTimeout()
	defer r.request.Monitor.ResumeTimeout()
	if mode == chain.PinVerified {
		return r.verifyBatch(batch)
	}
	return r.pinBlocks(r.ctx, batch, mode)
}

// waitForEpoch returns the lowest GC epoch once every block has three pinned
// copies. Its api.CodeMissingBlocks tells which blocks storage lacks, so it must
// not reach the caller before the shard has accepted the caller's claims.
func (r *pinRound) waitForEpoch() (uint64, error) {
	r.startQueuedPins()
	_ = r.tasks.Wait() // Tasks report through recordResult.
	r.writeAttached(r.listMissingAttached())
	r.discardProgress()
	result, err := r.getResult()
	if err != nil || len(result.Missing) == 0 {
		return result.Epoch, err
	}
	problem := api.NewProblem(api.CodeMissingBlocks, "storage has no intact copy of %d blocks; upload them and retry", len(result.Missing))
	if result.HasUnaskedHolders {
		if r.hasSources {
			return 0, api.NewProblem(api.CodeUnavailable, "the storage nodes that may hold %d blocks are down; retry later", len(result.Missing))
		}
		problem.Detail = fmt.Sprintf("the storage nodes that may hold %d blocks are down; upload the blocks, or retry later", len(result.Missing))
	}
	problem.MissingBlocks = result.Missing
	return 0, problem
}

// retryStalePins calls attempt, which pins and then proposes, until the shard accepts its pins.
func (s *Service) retryStalePins(ctx context.Context, attempt func() error) error {
	for count, isOutcomeUnknown := 1, false; ; count++ {
		err := attempt()
		if _, isRefusal := errors.AsType[*api.Problem](err); isRefusal && isOutcomeUnknown {
			return route.NewUnknownOutcomeError(err)
		}
		isOutcomeUnknown = isOutcomeUnknown || errors.Is(err, shard.ErrStalePinsAfterUnknownOutcome)
		if !errors.Is(err, shard.ErrStalePins) || count == maxPinAttempts {
			return err
		}
		s.metrics.fenceRetryCount.Inc()
		// Only a raised GC fence needs a newer map. A changed source does not, and must not need the control group.
		refreshContext, cancel := context.WithTimeout(ctx, mapRefreshTimeout)
		_, _ = s.control.Refresh(refreshContext)
		cancel()
	}
}

// stagePage pins refs and stages them as a page.
func (s *Service) stagePage(ctx context.Context, request Request, refs block.List, isProven func(block.Ref) bool) (page block.Hash, err error) {
	proven, claimed := partitionRefs(refs, isProven)
	claimedMode, err := s.checkPageClaims(ctx, request.Scope, refs, claimed)
	if err != nil {
		return page, err
	}
	stage := s.shards.StagePage
	if request.IsAnnouncement {
		stage = s.shards.StageAnnouncedPage
	}
	err = s.retryStalePins(ctx, func() error {
		round := s.newPinRound(ctx, request)
		round.addRefs(proven, chain.PinFromMemory)
		round.addRefs(claimed, claimedMode)
		epoch, err := round.waitForEpoch()
		if err == nil {
			page, err = stage(ctx, request.Scope, refs, shard.Pins{Epoch: epoch, IsProven: isProven})
		}
		return err
	})
	return page, err
}

// checkPageClaims refuses blocks that the namespace does not reference before
// storage is asked about them, and returns how to pin the claimed blocks. Those of
// a new page are dedup hits; for an existing page, addPage decides at the commit.
func (s *Service) checkPageClaims(ctx context.Context, scope shard.Scope, refs, claimed block.List) (chain.PinMode, error) {
	if err := s.RequireEditor(ctx, scope); err != nil || len(claimed) == 0 {
		return chain.PinFromMemory, err
	}
	if _, err := s.shards.ReadPage(ctx, scope, refs.PageHash()); api.GetCode(err) != api.CodeMissingBlocks {
		return chain.PinFromMemory, err
	}
	missing, err := s.shards.FindMissingBlocks(ctx, scope, claimed)
	if err == nil && len(missing) > 0 {
		problem := api.NewProblem(api.CodeMissingBlocks, "%d blocks have no valid upload token and are not in the namespace", len(missing))
		problem.MissingBlocks = missing
		return chain.PinVerified, problem
	}
	return chain.PinVerified, err
}

func partitionRefs(refs block.List, isMatch func(block.Ref) bool) (matching, others block.List) {
	for _, ref := range refs {
		if isMatch(ref) {
			matching = append(matching, ref)
		} else {
			others = append(others, ref)
		}
	}
	return matching, others
}

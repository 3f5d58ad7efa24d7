package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/chain"
	"github.com/tessera-drive/tessera/internal/shard"
)

const (
	maxParallelPins    = 16
	verifiedBatchBytes = 16 << 20
	// maxPinAttempts is reached only if GC cycles overtake one save repeatedly.
	maxPinAttempts = 16
)

// proofSet holds the blocks whose bytes the caller has sent, in this request or
// for an upload token. Any other block must already belong to the namespace.
type proofSet struct {
	key    []byte
	user   string
	signer *tokenSigner // created for the first token
	// isAttachedByRef has every proven block, and tells whether its bytes are in this request.
	isAttachedByRef map[block.Ref]bool
}

func (g *Gateway) newProofSet(call *call) *proofSet {
	return &proofSet{key: g.control.Map().UploadTokenKey, user: call.identity.User, isAttachedByRef: map[block.Ref]bool{}}
}

// addClaims validates claims and records those with a valid token. An invalid
// token proves nothing, so the reply asks for that block like any missing one.
func (p *proofSet) addClaims(claims []api.BlockClaim) error {
	for _, claim := range claims {
		if err := validateRef(claim.Ref); err != nil {
			return err
		}
		if claim.Token == "" || p.isProven(claim.Ref) {
			continue
		}
		if p.signer == nil {
			p.signer = newTokenSigner(p.key, p.user)
		}
		if p.signer.isValid(claim) {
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
	gateway *Gateway
	ctx     context.Context
	call    *call
	tasks   errgroup.Group

	memoryRefs, verifiedRefs block.List

	mu struct {
		sync.Mutex
		epoch   uint64
		missing []block.Hash
		err     error
	}
}

func (g *Gateway) newPinRound(ctx context.Context, call *call) *pinRound {
	round := &pinRound{gateway: g, ctx: ctx, call: call}
	round.tasks.SetLimit(maxParallelPins)
	round.mu.epoch = chain.NoEpoch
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
	r.call.watchdog.recordProgress()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.mu.err == nil {
		r.mu.err = err
	}
	r.mu.epoch = min(r.mu.epoch, result.Epoch)
	if len(r.mu.missing) < api.MaxRefsPerCommit {
		r.mu.missing = append(r.mu.missing, result.Missing...)
	}
}

func (r *pinRound) getResult() (chain.PinResult, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return chain.PinResult{Epoch: r.mu.epoch, Missing: r.mu.missing}, r.mu.err
}

// addRefs queues refs, so that the blocks of many small files share a call.
func (r *pinRound) addRefs(refs block.List, mode chain.PinMode) {
	if mode == chain.PinVerified {
		r.verifiedRefs = append(r.verifiedRefs, refs...)
	} else {
		r.memoryRefs = append(r.memoryRefs, refs...)
	}
}

// startQueuedPins starts to pin what addRefs has queued.
func (r *pinRound) startQueuedPins() {
	for refs := range r.memoryRefs.Pages() {
		r.startTask(func() { r.pinRefs(refs, chain.PinFromMemory) })
	}
	for refs := range r.verifiedRefs.Pages() {
		r.startTask(func() { r.pinRefs(refs, chain.PinVerified) })
	}
	r.memoryRefs, r.verifiedRefs = nil, nil
}

// addPage pins the blocks of a staged or committed page. If the page is not
// carried over from a base or source but another revision has it, its blocks are
// dedup hits that staging has not verified.
func (r *pinRound) addPage(page block.Hash, isCarriedOver bool) {
	r.startTask(func() {
		refs, isCommitted, err := r.gateway.shards.DescribePage(r.ctx, r.call.scope, page)
		switch {
		case err != nil:
			r.recordResult(chain.PinResult{}, err)
		case isCommitted && !isCarriedOver:
			r.pinRefs(refs, chain.PinVerified)
		default:
			r.pinRefs(refs, chain.PinFromMemory)
		}
	})
}

// pinRefs bounds the bytes that one call verifies, so that it ends within the storage timeout.
func (r *pinRound) pinRefs(refs block.List, mode chain.PinMode) {
	batchLength := block.PageLength
	if mode == chain.PinVerified && len(refs) > 0 {
		batchLength = int(int64(len(refs)) * verifiedBatchBytes / refs.Size())
	}
	for batch := range slices.Chunk(refs, max(batchLength, 1)) {
		result, err := r.gateway.blocks.Pin(r.ctx, batch, mode)
		if r.recordResult(result, err); err != nil {
			return
		}
	}
}

// waitForEpoch returns the lowest GC epoch once every block has three pinned
// copies. Its api.CodeMissingBlocks tells which blocks storage lacks, so it must
// not reach the caller before the shard has accepted the caller's claims.
func (r *pinRound) waitForEpoch() (uint64, error) {
	r.startQueuedPins()
	_ = r.tasks.Wait() // Tasks report through recordResult.
	result, err := r.getResult()
	if err == nil && len(result.Missing) > 0 {
		problem := api.NewProblem(api.CodeMissingBlocks, "storage has no intact copy of %d blocks; upload them and retry", len(result.Missing))
		problem.MissingBlocks = result.Missing
		return 0, problem
	}
	return result.Epoch, err
}

// retryStalePins calls attempt, which pins and then proposes, until the shard accepts its pins.
func (g *Gateway) retryStalePins(ctx context.Context, attempt func() error) error {
	for count := 1; ; count++ {
		err := attempt()
		if !errors.Is(err, shard.ErrStalePins) || count == maxPinAttempts {
			return err
		}
		g.metrics.fenceRetryCount.Inc()
		if _, err := g.control.Refresh(ctx); err != nil {
			return err
		}
	}
}

// stagePage pins refs and stages them as a page.
func (g *Gateway) stagePage(ctx context.Context, call *call, refs block.List, isProven func(block.Ref) bool) (page block.Hash, err error) {
	proven, claimed := partitionRefs(refs, isProven)
	claimedMode, err := g.checkPageClaims(ctx, call.scope, refs, claimed)
	if err != nil {
		return page, err
	}
	err = g.retryStalePins(ctx, func() error {
		round := g.newPinRound(ctx, call)
		round.addRefs(proven, chain.PinFromMemory)
		round.addRefs(claimed, claimedMode)
		epoch, err := round.waitForEpoch()
		if err == nil {
			page, err = g.shards.StagePage(ctx, call.scope, refs, shard.Pins{Epoch: epoch, IsProven: isProven})
		}
		return err
	})
	return page, err
}

// checkPageClaims refuses blocks that the namespace does not reference before
// storage is asked about them, and returns how to pin the claimed blocks. Those of
// a new page are dedup hits; for an existing page, addPage decides at the commit.
func (g *Gateway) checkPageClaims(ctx context.Context, scope shard.Scope, refs, claimed block.List) (chain.PinMode, error) {
	if err := g.requireEditor(ctx, scope); err != nil || len(claimed) == 0 {
		return chain.PinFromMemory, err
	}
	if _, err := g.shards.ReadPage(ctx, scope, refs.PageHash()); api.GetCode(err) != api.CodeMissingBlocks {
		return chain.PinFromMemory, err
	}
	missing, err := g.shards.FindMissingBlocks(ctx, scope, claimed)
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

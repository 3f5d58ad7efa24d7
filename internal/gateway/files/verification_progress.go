package files

import (
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

const (
	maxVerificationCount = 1024
	// maxVerificationPause is how long the progress of an interrupted request serves its retry.
	maxVerificationPause = 30 * time.Minute
)

// requestKey is equal for all attempts of one request.
type requestKey struct {
	namespace              api.NamespaceID
	device, idempotencyKey string
}

// verificationProgress lets a retry continue a verification that outlasted the timeout of a proxy, and that the earlier
// attempt may still run. The retry pins the verified blocks from memory, as the renewal after an uninterrupted verification does.
type verificationProgress struct {
	// batches maps the page hash of a batch to its *batchVerification.
	batches sync.Map
	// updateTime is when an attempt last verified a batch.
	updateTime atomic.Pointer[time.Time]
}

type batchVerification struct {
	// lock guards isVerified. It is held during the verification, so that concurrent attempts do not repeat it.
	lock       *semaphore.Weighted
	isVerified bool
}

func newVerificationCache() *lru.Cache[requestKey, *verificationProgress] {
	cache, _ := lru.New[requestKey, *verificationProgress](maxVerificationCount) // It fails only for a length below 1.
	return cache
}

func (r *pinRound) getRequestKey() requestKey {
	return requestKey{r.request.Scope.Namespace, r.request.Scope.Device, r.request.Scope.IdempotencyKey}
}

// loadProgress returns the progress that the attempts of the request share.
func (r *pinRound) loadProgress() *verificationProgress {
	key := r.getRequestKey()
	if progress, isFound := r.service.verifications.Get(key); isFound && time.Since(*progress.updateTime.Load()) < maxVerificationPause {
		return progress
	}
	progress := &verificationProgress{}
	progress.updateTime.Store(new(time.Now()))
	if key.idempotencyKey != "" {
		r.service.verifications.Add(key, progress)
	}
	return progress
}

// verifyBatch pins batch, and verifies it at most once in all attempts of a request.
func (r *pinRound) verifyBatch(batch block.List) (chain.PinResult, error) {
	progress := r.getProgress()
	stored, _ := progress.batches.LoadOrStore(batch.PageHash(), &batchVerification{lock: semaphore.NewWeighted(1)})
	verification := stored.(*batchVerification)
	if err := verification.lock.Acquire(r.ctx, 1); err != nil {
		return chain.PinResult{}, err
	}
	defer verification.lock.Release(1)
	if verification.isVerified {
		return r.pinBlocks(r.ctx, batch, chain.PinFromMemory)
	}
	result, err := r.pinBlocks(r.ctx, batch, chain.PinVerified)
	verification.isVerified = err == nil && len(result.Missing) == 0
	progress.updateTime.Store(new(time.Now()))
	return result, err
}

// discardProgress forgets the verified batches, unless the client will get no response to this attempt.
func (r *pinRound) discardProgress() {
	select {
	case <-r.ctx.Done():
	case <-r.request.Disconnected:
	default:
		if key := r.getRequestKey(); r.service.verifications.Contains(key) {
			r.service.verifications.Remove(key)
		}
	}
}

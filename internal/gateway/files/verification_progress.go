package files

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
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

// verificationProgress lets a retry continue a verification that outlasted the timeout of a proxy. The retry
// pins the verified blocks from memory, as the renewal after an uninterrupted verification does.
type verificationProgress struct {
	// verifiedBatches has the page hash of each verified batch as a key.
	verifiedBatches  *sync.Map
	interruptionTime time.Time
}

func newVerificationCache() *lru.Cache[requestKey, verificationProgress] {
	cache, _ := lru.New[requestKey, verificationProgress](maxVerificationCount) // It fails only for a length below 1.
	return cache
}

func (r *pinRound) getRequestKey() requestKey {
	return requestKey{r.request.Scope.Namespace, r.request.Scope.Device, r.request.Scope.IdempotencyKey}
}

// loadVerifiedBatches returns the batches that interrupted attempts of the request have verified.
func (r *pinRound) loadVerifiedBatches() *sync.Map {
	if progress, isFound := r.service.verifications.Peek(r.getRequestKey()); isFound && time.Since(progress.interruptionTime) < maxVerificationPause {
		return progress.verifiedBatches
	}
	return &sync.Map{}
}

// storeVerifiedBatches keeps the progress of the round if its request was canceled, and otherwise discards it.
func (r *pinRound) storeVerifiedBatches() {
	if key := r.getRequestKey(); r.ctx.Err() != nil && key.idempotencyKey != "" {
		r.service.verifications.Add(key, verificationProgress{r.verifiedBatches, time.Now()})
	} else if r.service.verifications.Contains(key) {
		r.service.verifications.Remove(key)
	}
}

package files

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// No quota counts a block until it is committed, and the commit may go through another gateway. A gateway therefore
// keeps a sample of each user's uploads, and asks the shards which of them are committed only when the sum reaches the limit.

const (
	// samplesPerLimit is the number of full samples that add up to the limit.
	samplesPerLimit = 1024
	maxLedgerCount  = 1 << 16
)

var maxUncommittedBytes = settings.Bytes("gateway.max_uncommitted_bytes", 2<<40,
	"Bytes that one user can have uploaded through one gateway within gc.grace_period without committing them. 0 is unlimited.")

// uploadSample stands for byteCount bytes of uploads to namespace, among which ref was drawn in proportion to its size.
type uploadSample struct {
	namespace api.NamespaceID
	ref       block.Ref
	byteCount int64
	startTime time.Time
}

// uploadLedger holds the uploads of one user that are not known to be committed.
type uploadLedger struct {
	mutex     sync.Mutex
	samples   []*uploadSample // Oldest first.
	byteCount int64
	// openSamples holds the sample of each namespace that is not full.
	openSamples map[api.NamespaceID]*uploadSample
}

type uploadLedgers = lru.Cache[string, *uploadLedger]

func newUploadLedgers() *uploadLedgers {
	ledgers, _ := lru.New[string, *uploadLedger](maxLedgerCount) // Only a size below 1 fails.
	return ledgers
}

// addBlocks records nothing and returns false if blocks would take the sum beyond limit.
func (l *uploadLedger) addBlocks(namespace api.NamespaceID, blocks []chain.Block, limit int64, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if sumBlockSizes(blocks) > limit-l.byteCount {
		return false
	}
	for _, uploaded := range blocks {
		sample, ref := l.openSamples[namespace], getRef(uploaded)
		if sample == nil || sample.byteCount >= limit/samplesPerLimit {
			sample = &uploadSample{namespace: namespace, startTime: now}
			l.samples, l.openSamples[namespace] = append(l.samples, sample), sample
		}
		sample.byteCount, l.byteCount = sample.byteCount+int64(ref.Size), l.byteCount+int64(ref.Size)
		if rand.Int64N(sample.byteCount) < int64(ref.Size) {
			sample.ref = ref
		}
	}
	return true
}

// uncommittedFinder returns the hashes of those refs that namespace has not committed.
type uncommittedFinder func(namespace api.NamespaceID, refs block.List) ([]block.Hash, error)

// removeSettledSamples removes the samples that are committed, or that started before expiryTime. It holds no lock during findUncommitted.
func (l *uploadLedger) removeSettledSamples(expiryTime time.Time, findUncommitted uncommittedFinder) error {
	l.mutex.Lock()
	clear(l.openSamples) // All samples are immutable from here on.
	samples := slices.Clone(l.samples)
	l.mutex.Unlock()

	isSettled, refsByNamespace := map[*uploadSample]bool{}, map[api.NamespaceID]block.List{}
	for _, sample := range samples {
		if sample.startTime.After(expiryTime) {
			refsByNamespace[sample.namespace] = append(refsByNamespace[sample.namespace], sample.ref)
		}
	}
	isUncommitted := map[block.Hash]bool{}
	for namespace, refs := range refsByNamespace {
		for part := range slices.Chunk(refs, api.MaxBlocksPerRequest) {
			hashes, err := findUncommitted(namespace, part)
			if err != nil {
				return err
			}
			for _, hash := range hashes {
				isUncommitted[hash] = true
			}
		}
	}
	for _, sample := range samples {
		isSettled[sample] = !sample.startTime.After(expiryTime) || !isUncommitted[sample.ref.Hash]
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples, l.byteCount = slices.DeleteFunc(l.samples, func(sample *uploadSample) bool { return isSettled[sample] }), 0
	for _, sample := range l.samples {
		l.byteCount += sample.byteCount
	}
	return nil
}

// chargeUpload precedes the write of blocks. An upload link has a limit of its own.
func (s *Service) chargeUpload(ctx context.Context, request Request, blocks []chain.Block) error {
	limit := maxUncommittedBytes.Get(s.runtime.Settings)
	if limit == 0 || request.Scope.UploadLink != nil {
		return nil
	}
	ledger, isKnown := s.ledgers.Get(request.User)
	if !isKnown {
		ledger = &uploadLedger{openSamples: map[api.NamespaceID]*uploadSample{}}
		if previous, isKnown, _ := s.ledgers.PeekOrAdd(request.User, ledger); isKnown {
			ledger = previous
		}
	}
	now := time.Now()
	if ledger.addBlocks(request.Scope.Namespace, blocks, limit, now) {
		return nil
	}
	err := ledger.removeSettledSamples(now.Add(-clustermap.GCGracePeriod.Get(s.runtime.Settings)), func(namespace api.NamespaceID, refs block.List) ([]block.Hash, error) {
		hashes, err := s.shards.FindUncommittedBlocks(ctx, shard.Scope{Namespace: namespace, User: request.User}, refs)
		if api.GetCode(err) == api.CodeNamespaceNotFound {
			return nil, nil // A former member may have committed them.
		}
		return hashes, err
	})
	if err != nil || ledger.addBlocks(request.Scope.Namespace, blocks, limit, now) {
		return err
	}
	return api.NewProblem(api.CodeQuotaExceeded,
		"user %q would have more than %d bytes that are uploaded and not committed (%s); they stop counting when they are committed, or after gc.grace_period",
		request.User, limit, maxUncommittedBytes.Key)
}

package shard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
)

// FeedFilter selects the namespaces whose entries one subscription receives. Removals and purges are
// not filtered, so access control does not depend on it. It is safe for concurrent use.
type FeedFilter struct {
	changed chan struct{}

	mutex      sync.Mutex
	namespaces map[uint64]struct{}
	// unsent holds the namespaces that were added or removed since the last request.
	unsent map[uint64]struct{}
	// unsentConfirmation belongs to the additions in unsent, and sentConfirmation to those of an unanswered request.
	unsentConfirmation, sentConfirmation chan struct{}
	limits                               deliveryLimits
	areLimitsUnsent                      bool
}

// NewFeedFilter returns a filter that selects no namespace.
func NewFeedFilter() *FeedFilter {
	return &FeedFilter{
		changed: make(chan struct{}, 1), namespaces: map[uint64]struct{}{}, unsent: map[uint64]struct{}{},
		unsentConfirmation: make(chan struct{}), sentConfirmation: make(chan struct{}),
	}
}

// AddNamespace returns a channel that a running subscription closes. Every entry that a linearizable
// read which starts afterwards does not observe is delivered, unless a reset reports otherwise.
func (f *FeedFilter) AddNamespace(namespace api.NamespaceID) (confirmed <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.namespaces[uint64(namespace)] = struct{}{}
	f.recordChangeLocked(namespace)
	return f.unsentConfirmation
}

// RemoveNamespace stops the entries of namespace after a short time.
func (f *FeedFilter) RemoveNamespace(namespace api.NamespaceID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.namespaces, uint64(namespace))
	f.recordChangeLocked(namespace)
}

// SetDeliveryLimits makes the shard accept at most these bytes of entries per second for each namespace in limits, while
// the subscription lasts. It ignores a change of less than a fifth.
func (f *FeedFilter) SetDeliveryLimits(limits map[api.NamespaceID]uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isChanged := len(limits) != len(f.limits)
	for namespace, limit := range limits {
		previous := f.limits[uint64(namespace)]
		isChanged = isChanged || 5*min(limit, previous) < 4*max(limit, previous)
	}
	if !isChanged {
		return
	}
	f.limits, f.areLimitsUnsent = make(deliveryLimits, len(limits)), true
	for namespace, limit := range limits {
		f.limits[uint64(namespace)] = limit
	}
	wait.SendSignal(f.changed)
}

// GetDeliveryLimit returns the limit of namespace that the shard is told, or 0.
func (f *FeedFilter) GetDeliveryLimit(namespace api.NamespaceID) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.limits[uint64(namespace)]
}

func (f *FeedFilter) recordChangeLocked(namespace api.NamespaceID) {
	f.unsent[uint64(namespace)] = struct{}{}
	wait.SendSignal(f.changed)
}

// ConfirmAdditions confirms each addition at once until ctx ends. It serves a Transport that delivers every entry.
func (f *FeedFilter) ConfirmAdditions(ctx context.Context) {
	_ = f.sendChanges(ctx, func(*shardpb.FilterUpdate) error { return nil }) // The error is that of ctx.
}

// takeSnapshot returns the filter of a new stream. No other stream may be delivering. That confirms
// every addition: the stream resumes at a position that any later read observes.
func (f *FeedFilter) takeSnapshot() (namespaces []uint64, limits deliveryLimits) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.unsent)
	close(f.sentConfirmation)
	close(f.unsentConfirmation)
	f.unsentConfirmation, f.sentConfirmation = make(chan struct{}), make(chan struct{})
	f.areLimitsUnsent = false
	return slices.Collect(maps.Keys(f.namespaces)), f.limits
}

// sendChanges passes the changes after takeSnapshot to send, one request at a time, until ctx ends
// or send fails. The caller must then replace the stream.
func (f *FeedFilter) sendChanges(ctx context.Context, send func(*shardpb.FilterUpdate) error) error {
	renewal := time.NewTimer(limitRenewalInterval)
	defer renewal.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-renewal.C:
			f.mutex.Lock()
			f.areLimitsUnsent = f.areLimitsUnsent || len(f.limits) > 0
			f.mutex.Unlock()
		case <-f.changed:
		}
		if update := f.takeChanges(); len(update.Added)+len(update.Removed) > 0 || update.ReplacesDeliveryLimits {
			if update.ReplacesDeliveryLimits {
				renewal.Reset(limitRenewalInterval)
			}
			if err := send(update); err != nil {
				return err
			}
		}
		f.mutex.Lock()
		close(f.sentConfirmation)
		f.sentConfirmation = make(chan struct{})
		f.mutex.Unlock()
	}
}

func (f *FeedFilter) takeChanges() *shardpb.FilterUpdate {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update := &shardpb.FilterUpdate{}
	if f.areLimitsUnsent {
		update.ReplacesDeliveryLimits, update.DeliveryLimits, f.areLimitsUnsent = true, f.limits, false
	}
	for namespace := range f.unsent {
		if _, isSelected := f.namespaces[namespace]; isSelected {
			update.Added = append(update.Added, namespace)
		} else {
			update.Removed = append(update.Removed, namespace)
		}
	}
	clear(f.unsent)
	f.sentConfirmation, f.unsentConfirmation = f.unsentConfirmation, f.sentConfirmation
	return update
}

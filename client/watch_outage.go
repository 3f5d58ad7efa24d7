package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

// A stream over HTTP needs a quorum of every shard that it covers, so it omits the namespaces that have none.

const (
	availabilityPollInterval = time.Second
	availabilityTimeout      = 5 * time.Second
)

// findUnavailable returns the namespaces in isWatched whose shard has no quorum. The result is empty after a failure.
func (w *Watcher) findUnavailable(ctx context.Context, isWatched map[api.NamespaceID]bool) map[api.NamespaceID]bool {
	ctx, cancel := context.WithTimeout(ctx, availabilityTimeout)
	defer cancel()
	list, _ := w.client.ListAvailableNamespaces(ctx) // The next stream reports the error.
	isUnavailable := maps.Clone(isWatched)
	maps.DeleteFunc(isUnavailable, func(id api.NamespaceID, _ bool) bool {
		index := slices.IndexFunc(list.Namespaces, func(namespace api.Namespace) bool { return namespace.ID == id })
		return index < 0 && !list.IsIncomplete || index >= 0 && !list.Namespaces[index].IsUnavailable
	})
	return isUnavailable
}

// omitUnavailable returns the subscriptions to watch and the omitted namespaces. It omits none if all are unavailable.
func (w *Watcher) omitUnavailable(ctx context.Context, subscriptions []*subscription) ([]*subscription, map[api.NamespaceID]bool) {
	isWatched := make(map[api.NamespaceID]bool, len(subscriptions))
	for _, current := range subscriptions {
		isWatched[current.cursor.Namespace] = true
	}
	isOmitted := w.findUnavailable(ctx, isWatched)
	if len(isOmitted) == len(subscriptions) {
		return subscriptions, nil
	}
	return slices.DeleteFunc(subscriptions, func(current *subscription) bool { return isOmitted[current.cursor.Namespace] }), isOmitted
}

// waitForRecovery returns when ctx ends or a namespace in isOmitted may be available.
func (w *Watcher) waitForRecovery(ctx context.Context, isOmitted map[api.NamespaceID]bool) {
	for wait.Sleep(ctx, availabilityPollInterval) == nil {
		if len(w.findUnavailable(ctx, isOmitted)) < len(isOmitted) {
			return
		}
	}
}

package httpapi

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
)

// watchBatchEndpoint is the watch endpoint for a channel.WatchBatch. It refuses no cursor, but leaves that to watchNamespaces.
var watchBatchEndpoint = newWatchEndpoint(fileEndpoints.watchEachNamespace)

func (h *Handler) serveWatchBatch(ctx context.Context, batch *channel.WatchBatch) {
	h.serveCall(ctx, &watchBatchEndpoint, &call{writer: batch, request: batch.NewRequest(), disconnected: ctx.Done()})
}

func (h fileEndpoints) watchEachNamespace(ctx context.Context, call *call) error {
	batch, historyID := call.writer.(*channel.WatchBatch), h.control.Map().HistoryID
	cursors, requestIndexes := make([]api.Cursor, 0, batch.CountRequests()), make([]int, 0, batch.CountRequests())
	for index := range batch.CountRequests() {
		if cursor, isValid := h.parseOnlyCursor(call, batch.GetHead(index).Query); isValid {
			cursors, requestIndexes = append(cursors, cursor), append(requestIndexes, index)
		} else {
			batch.ServeSeparately(index)
		}
	}
	h.hub.OpenEach(ctx, call.getWatcherIdentity(), cursors, func(outcomes []fanout.Opened) {
		call.watchdog.RecordProgress()
		isAuthorized, subscriptions := h.reauthorizeWatch(ctx, call, historyID) == nil, make([]channel.BatchSubscription, 0, len(outcomes))
		for _, opened := range outcomes {
			index := requestIndexes[opened.Index]
			if opened.Stream != nil && isAuthorized {
				pusher := h.newRequestedPusher(call, batch.GetHead(index).Accept, cursors[opened.Index].Namespace)
				subscriptions = append(subscriptions, channel.BatchSubscription{Index: index, Source: opened.Stream, Pusher: pusher})
				continue
			}
			if opened.Stream != nil {
				opened.Stream.Discard()
			}
			batch.ServeSeparately(index)
		}
		batch.Subscribe(historyID, subscriptions)
	})
	return nil
}

func (h fileEndpoints) parseOnlyCursor(call *call, rawQuery string) (cursor api.Cursor, isValid bool) {
	query, err := parseQuery(rawQuery, watchParameters)
	if err != nil || len(query["cursor"]) != 1 {
		return cursor, false
	}
	cursor, err = h.parseCursor(call, query.Get("cursor"))
	return cursor, err == nil
}

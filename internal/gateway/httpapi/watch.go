package httpapi

import (
	"context"
	"net/http"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/announcements"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET /v1/watch", allowsLimitedDevice: true, parameters: []string{"cursor"}, handle: bindHandler(fileEndpoints.watchNamespaces), isUnlimited: true})
}

func (h fileEndpoints) watchNamespaces(ctx context.Context, call *call) error {
	historyID := h.control.Map().HistoryID
	cursors, err := h.parseCursors(ctx, call)
	if err != nil {
		return err
	}
	encoding, contentType := fanout.ServerSentEvents, "text/event-stream"
	channelStream, isOnChannel := call.writer.(*channel.Stream)
	if isOnChannel {
		encoding, contentType = fanout.ChannelFrames, api.MediaTypeWatch
	} else if strings.Contains(call.request.Header.Get("Accept"), api.MediaTypeWatch) {
		encoding, contentType = fanout.CompactFrames, api.MediaTypeWatch
	}
	stream, err := h.hub.Open(ctx, fanout.Identity{User: call.identity.User, DeviceID: call.identity.DeviceID}, encoding, cursors)
	if err != nil {
		return err
	}
	// A revocation or a new history before Open did not see this stream.
	if _, err = h.authenticate(ctx, call.request); err == nil {
		err = h.checkHistoryID(historyID)
	}
	if err != nil || call.request.Method == http.MethodHead {
		stream.Discard()
		return err
	}
	header := call.writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", "no-store")
	header.Set("X-Accel-Buffering", "no")
	header.Set(api.HeaderHistoryID, historyID)
	call.watchdog.stop()
	if isOnChannel {
		var pusher *channel.Pusher
		if accept := call.request.Header.Get("Accept"); (accept == devicewire.AcceptPush || accept == devicewire.AcceptAnnouncements) && len(cursors) == 1 {
			pusher = h.newPusher(call.identity.DeviceID, files.Request{Scope: newScope(call.identity, cursors[0].Namespace), User: call.identity.User})
			if namespace, user := cursors[0].Namespace, call.identity.User; accept == devicewire.AcceptAnnouncements {
				pusher.SubscribeAnnouncements = func(sink announcements.Sink) func() { return h.announcements.Subscribe(namespace, user, sink) }
			}
		}
		return channelStream.Subscribe(stream, pusher)
	}
	stream.EnableEventIDs(historyID)
	httpstream.Serve(call.writer, call.request, stream)
	return nil
}

func (h fileEndpoints) parseCursors(ctx context.Context, call *call) ([]api.Cursor, error) {
	texts := call.query["cursor"]
	if len(texts) == 0 || len(texts) > api.MaxCursorsPerWatch {
		return nil, api.NewProblem(api.CodeInvalidRequest, "the request has %d cursor parameters, expected 1 to %d", len(texts), api.MaxCursorsPerWatch)
	}
	cursors := make([]api.Cursor, 0, len(texts))
	isWatched := make(map[api.NamespaceID]bool, len(texts))
	for _, text := range texts {
		cursor, err := api.ParseCursor(text)
		if err != nil {
			return nil, err
		}
		if err := call.checkNamespaceLimit(cursor.Namespace); err != nil {
			return nil, err
		}
		if isWatched[cursor.Namespace] {
			return nil, api.NewProblem(api.CodeInvalidRequest, "namespace %s has more than one cursor", cursor.Namespace)
		}
		if err := h.checkHistoryID(cursor.HistoryID); err != nil {
			return nil, err
		}
		call.watchdog.monitorShard(h.shards.GetShard(cursor.Namespace))
		if cursor.Seq == 0 { // A namespace with entries exists.
			if err := h.files.CreateIfHome(ctx, newScope(call.identity, cursor.Namespace)); err != nil {
				return nil, err
			}
		}
		cursors, isWatched[cursor.Namespace] = append(cursors, cursor), true
	}
	if lastEventID := call.request.Header.Get("Last-Event-ID"); lastEventID != "" {
		if err := fanout.ResumeCursors(cursors, lastEventID); err != nil {
			return nil, err
		}
		return cursors, h.checkHistoryID(cursors[0].HistoryID)
	}
	return cursors, nil
}

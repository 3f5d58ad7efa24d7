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

var watchParameters = []string{"cursor"}

func init() { registerEndpoint(newWatchEndpoint(fileEndpoints.watchNamespaces)) }

func newWatchEndpoint(handle func(fileEndpoints, context.Context, *call) error) endpoint {
	return endpoint{pattern: "GET /v1/watch", allowsLimitedDevice: true, parameters: watchParameters, handle: bindHandler(handle), isUnlimited: true}
}

func (c *call) getWatcherIdentity() fanout.Identity {
	return fanout.Identity{User: c.identity.User, DeviceID: c.identity.DeviceID}
}

// reauthorizeWatch follows the opening of a stream, because a revocation or a new history before that did not see the stream.
func (h fileEndpoints) reauthorizeWatch(ctx context.Context, call *call, historyID string) error {
	if _, err := h.authenticate(ctx, call.request); err != nil {
		return err
	}
	return h.checkHistoryID(historyID)
}

// newRequestedPusher returns nil unless accept asks for pushed blocks.
func (h fileEndpoints) newRequestedPusher(call *call, accept string, namespace api.NamespaceID) *channel.Pusher {
	if accept != devicewire.AcceptPush && accept != devicewire.AcceptAnnouncements {
		return nil
	}
	user := call.identity.User
	pusher := h.newPusher(call.identity.DeviceID, files.Request{Scope: newScope(call.identity, namespace), User: user})
	if accept == devicewire.AcceptAnnouncements {
		pusher.SubscribeAnnouncements = func(sink announcements.Sink) func() { return h.announcements.Subscribe(namespace, user, sink) }
	}
	return pusher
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
	stream, err := h.hub.Open(ctx, call.getWatcherIdentity(), encoding, cursors)
	if err != nil {
		return err
	}
	if err = h.reauthorizeWatch(ctx, call, historyID); err != nil || call.request.Method == http.MethodHead {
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
		if len(cursors) == 1 {
			pusher = h.newRequestedPusher(call, call.request.Header.Get("Accept"), cursors[0].Namespace)
		}
		return channelStream.Subscribe(stream, pusher)
	}
	stream.EnableEventIDs(historyID)
	httpstream.Serve(call.writer, call.request, stream)
	return nil
}

func (h fileEndpoints) parseCursor(call *call, text string) (api.Cursor, error) {
	cursor, err := api.ParseCursor(text)
	if err == nil {
		err = call.checkNamespaceLimit(cursor.Namespace)
	}
	if err == nil {
		err = h.checkHistoryID(cursor.HistoryID)
	}
	return cursor, err
}

func (h fileEndpoints) parseCursors(ctx context.Context, call *call) ([]api.Cursor, error) {
	texts := call.query["cursor"]
	if len(texts) == 0 || len(texts) > api.MaxCursorsPerWatch {
		return nil, api.NewProblem(api.CodeInvalidRequest, "the request has %d cursor parameters, expected 1 to %d", len(texts), api.MaxCursorsPerWatch)
	}
	cursors := make([]api.Cursor, 0, len(texts))
	isWatched := make(map[api.NamespaceID]bool, len(texts))
	for _, text := range texts {
		cursor, err := h.parseCursor(call, text)
		if err != nil {
			return nil, err
		}
		if isWatched[cursor.Namespace] {
			return nil, api.NewProblem(api.CodeInvalidRequest, "namespace %s has more than one cursor", cursor.Namespace)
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

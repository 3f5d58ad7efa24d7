package httpapi

import (
	"context"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET " + devicewire.Path, allowsLimitedDevice: true, handle: bindHandler(fileEndpoints.openChannel), isUnlimited: true})
}

func (h fileEndpoints) openChannel(_ context.Context, call *call) error {
	call.watchdog.stop()
	return h.channels.Accept(call.writer, call.request, call.identity.User)
}

// unmonitored is the files.Monitor of a read that has its own timeout.
type unmonitored struct{}

func (unmonitored) RecordProgress() {}

func (unmonitored) StartTransfer() {}

func (unmonitored) SuspendTimeout() {}

func (unmonitored) ResumeTimeout() {}

// newPusher returns the source of blocks for a subscription of deviceID to the namespace of request.
func (h fileEndpoints) newPusher(deviceID string, request files.Request) *channel.Pusher {
	request.Monitor = unmonitored{}
	return &channel.Pusher{
		DeviceID: deviceID,
		IsBusy:   func() bool { return h.admission.IsOverloaded() || h.hub.IsLate() },
		ReadBlocks: func(ctx context.Context, refs block.List, receive func([]byte)) {
			// After an error the device downloads the remaining blocks, and learns the reason.
			_ = h.files.SendBlocks(ctx, request, refs, files.Sink{
				CheckAccess: func(ctx context.Context) error { return h.files.CheckBlocksAreReferenced(ctx, request.Scope, refs) },
				Write:       func(_ block.Ref, data []byte) error { receive(data); return nil },
			})
		},
	}
}

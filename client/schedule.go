package client

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

func (r *request) isBulk() bool {
	return max(int64(r.getBodySize()), r.responseSize) >= flow.MinScheduledSize
}

func (r *request) isBulkUpload() bool { return r.contentType == api.MediaTypeBlocks && r.isBulk() }

// scheduleAttempt calls transmit when the link has room for call. Only block transfers wait; a commit never does.
func (c *Client) scheduleAttempt(ctx context.Context, call *request, transmit func(*flow.Request) error) error {
	if call.grantToken != "" {
		return transmit(nil)
	}
	if call.contentType == api.MediaTypeBlocks {
		return c.uploads.Run(ctx, int64(call.getBodySize()), transmit)
	}
	return c.downloads.Run(ctx, call.responseSize, transmit)
}

// acknowledgementPollCount is the number of times per round trip that an upload asks how much has arrived.
const acknowledgementPollCount = 8

// measureLink tells the scheduler the round-trip time of the connection and, until ctx ends, how many bytes have crossed it.
func (e *exchange) measureLink(ctx context.Context) {
	if e.scheduled == nil {
		return
	}
	socket := e.socket.Load()
	roundTripTime := socket.GetMinRoundTripTime()
	if !e.scheduled.RecordRoundTrip(roundTripTime) {
		return
	}
	if e.call.responseSize > 0 {
		e.reportsArrivals.Store(true)
		return
	}
	reportedBytes := socket.CountAcknowledgedBytes()
	go func() {
		for wait.Sleep(ctx, roundTripTime/acknowledgementPollCount) == nil {
			if byteCount := socket.CountAcknowledgedBytes(); byteCount > reportedBytes {
				e.scheduled.RecordArrival(int64(byteCount - reportedBytes))
				reportedBytes = byteCount
			}
		}
	}()
}

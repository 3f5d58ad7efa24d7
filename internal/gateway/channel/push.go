package channel

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/announcements"
)

const (
	// A device that receives more entries or files at once fetches their blocks in one request.
	maxPushedEntries, maxPushedBlocks = 4, 8
	maxConcurrentPushes               = 1024
	pushTimeout                       = time.Second
)

// Pusher supplies the blocks of small revisions, for a device that would download them anyway.
//
// The entry is the authorization: it names the blocks, and the subscription delivers it only to a member.
// Nothing is sent once the subscription has ended, or later than pushTimeout after the entry.
type Pusher struct {
	// DeviceID has the blocks of its own commits.
	DeviceID string
	// IsBusy makes the device download instead, under admission control.
	IsBusy func() bool
	// ReadBlocks calls receive for a prefix of refs. data is valid only during that call.
	ReadBlocks func(ctx context.Context, refs block.List, receive func(data []byte))
	// SubscribeAnnouncements is nil unless the device has asked for announcements.
	SubscribeAnnouncements func(sink announcements.Sink) (unsubscribe func())
}

// selectBlocks returns the blocks to push for the entry frames in data.
func (p *Pusher) selectBlocks(data []byte) (refs block.List) {
	if len(data) > maxPushedEntries<<10 || p.IsBusy() {
		return nil
	}
	frames, _, _ := wire.ParseFrames(nil, data) // The gateway has encoded them.
	if len(frames) > maxPushedEntries {
		return nil
	}
	for _, frame := range frames {
		entry, err := wire.DecodeEntry(frame.Encoded)
		if err != nil || entry.Device == p.DeviceID {
			continue
		}
		for _, change := range entry.Changes {
			if (change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate) && change.Size <= devicewire.MaxPayloadSize-block.PackedRefSize {
				refs = append(refs, change.Blocks...)
			}
		}
	}
	if len(refs) > maxPushedBlocks {
		return nil
	}
	return refs
}

// startPushLocked announces refs ahead of their entries, so that the device waits for them.
func (s *subscription) startPushLocked(refs block.List) {
	c := s.stream.connection
	if len(refs) == 0 || !c.socket.IsWritable() || !c.server.pushSlots.TryAcquire(1) {
		return
	}
	c.queue.Control = devicewire.AppendFrame(c.queue.Control, devicewire.KindPushOffer, 0, refs.Pack())
	go func() {
		defer c.server.pushSlots.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), pushTimeout)
		defer cancel()
		var payloads [][]byte
		s.pusher.ReadBlocks(ctx, refs, func(data []byte) { payloads = append(payloads, append(refs[len(payloads)].AppendPacked(nil), data...)) })

		c.mutex.Lock()
		defer c.mutex.Unlock()
		maySend := ctx.Err() == nil && s.source.GetCloseReason() == nil && c.socket.IsWritable() && c.queue.IsEmpty()
		for index, ref := range refs {
			payload := ref.AppendPacked(nil)
			if maySend && index < len(payloads) {
				payload = payloads[index]
				c.server.pushedBlockCount.Add(1)
			}
			c.queue.Control = devicewire.AppendFrame(c.queue.Control, devicewire.KindPush, 0, payload)
		}
		c.flushLocked()
	}()
}

package shard

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// feedSelection is the server's copy of a FeedFilter.
type feedSelection struct {
	filterID      uint64
	maxEntryBytes int
	commands      *proposer

	mutex    sync.Mutex
	isClosed bool
	// expiry ends the delivery limits unless they are renewed.
	expiry     *time.Timer
	namespaces map[uint64]struct{}
	// frames and buffer are reused by filterMessage.
	frames []wire.EntryFrame
	buffer []byte
}

// newFeedSelection returns a selection whose delivery limits apply to commands until its close or their expiry.
func newFeedSelection(request *shardpb.FeedRequest, commands *proposer) *feedSelection {
	selection := &feedSelection{
		filterID: request.FilterId, maxEntryBytes: int(cmp.Or(request.MaxEntryBytes, math.MaxInt32)), commands: commands,
		namespaces: make(map[uint64]struct{}, len(request.Namespaces)),
	}
	selection.expiry = time.AfterFunc(limitLifetime, func() { commands.setDeliveryLimits(selection.filterID, nil) })
	selection.applyUpdate(&shardpb.FilterUpdate{Added: request.Namespaces, ReplacesDeliveryLimits: true, DeliveryLimits: request.DeliveryLimits})
	return selection
}

func (s *feedSelection) applyUpdate(update *shardpb.FilterUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, namespace := range update.Added {
		s.namespaces[namespace] = struct{}{}
	}
	for _, namespace := range update.Removed {
		delete(s.namespaces, namespace)
	}
	if update.ReplacesDeliveryLimits && !s.isClosed {
		s.expiry.Reset(limitLifetime)
		s.commands.setDeliveryLimits(s.filterID, update.DeliveryLimits)
	}
}

func (s *feedSelection) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.expiry.Stop()
	s.commands.setDeliveryLimits(s.filterID, nil)
}

// filterMessage keeps the entries of the selected namespaces, and replaces the long ones with
// omissions. The frames of message are then valid until the next call.
func (s *feedSelection) filterMessage(message *shardpb.FeedMessage) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.frames, _, err = wire.ParseFrames(s.frames[:0], message.Frames)
	s.buffer = s.buffer[:0]
	for _, frame := range s.frames {
		switch _, isSelected := s.namespaces[uint64(frame.Namespace)]; {
		case !isSelected:
		case len(frame.Encoded) > s.maxEntryBytes:
			message.Omissions = append(message.Omissions, &shardpb.Omission{Namespace: uint64(frame.Namespace), Seq: uint64(frame.Seq), Size: uint32(len(frame.Encoded))})
		default:
			s.buffer = frame.AppendTo(s.buffer)
		}
	}
	clear(s.frames)
	message.Frames = s.buffer
	return err
}

func (s *Service) updateFeedFilter(_ context.Context, update *shardpb.FilterUpdate) (rpc.Bytes, error) {
	selection, isOpen := s.feedSelections.Load(update.FilterId)
	if !isOpen {
		return nil, rpc.Errorf(rpc.FailedPrecondition, "no open feed has filter_id %d", update.FilterId)
	}
	selection.(*feedSelection).applyUpdate(update)
	return nil, nil
}

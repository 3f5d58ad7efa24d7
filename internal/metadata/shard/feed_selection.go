package shard

import (
	"context"
	"sync"

	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// feedSelection is the server's copy of a FeedFilter.
type feedSelection struct {
	mutex      sync.Mutex
	namespaces map[uint64]struct{}
	frames     []wire.EntryFrame
}

func (s *feedSelection) applyUpdate(added, removed []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, namespace := range added {
		s.namespaces[namespace] = struct{}{}
	}
	for _, namespace := range removed {
		delete(s.namespaces, namespace)
	}
}

// appendSelectedFrames appends the frames of the selected namespaces in encoded to buffer.
func (s *feedSelection) appendSelectedFrames(buffer, encoded []byte) (_ []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.frames, _, err = wire.ParseFrames(s.frames[:0], encoded)
	for _, frame := range s.frames {
		if _, isSelected := s.namespaces[uint64(frame.Namespace)]; isSelected {
			buffer = frame.AppendTo(buffer)
		}
	}
	clear(s.frames)
	return buffer, err
}

func (s *Service) updateFeedFilter(_ context.Context, update *shardpb.FilterUpdate) (rpc.Bytes, error) {
	selection, isOpen := s.feedSelections.Load(update.FilterId)
	if !isOpen {
		return nil, rpc.Errorf(rpc.FailedPrecondition, "no open feed has filter_id %d", update.FilterId)
	}
	selection.(*feedSelection).applyUpdate(update.Added, update.Removed)
	return nil, nil
}

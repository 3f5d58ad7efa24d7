package chain

import (
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// newRefHandler returns the handler of a request that consists of one packed reference.
func newRefHandler(handle func(*rpc.Request, block.Ref)) func(*rpc.Request) {
	return func(request *rpc.Request) {
		refs, err := block.UnpackList(request.Body)
		if err != nil || len(refs) != 1 {
			request.Reply(nil, rpc.Errorf(rpc.InvalidArgument, "request of %d bytes is not one valid block reference", len(request.Body)))
			return
		}
		handle(request, refs[0])
	}
}

func (s *Service) handleRead(request *rpc.Request, ref block.Ref) {
	if !s.store.TryViewCached(ref.Hash, func(stored Block) { request.Reply(rpc.Bytes(stored.Data), nil) }) {
		s.runInBackground(request, int(ref.Size), func() {
			s.restoreIfTrashed(ref)
			s.serveRead(request, ref)
		})
	}
}

func (s *Service) handleReadPieces(request *rpc.Request) {
	read, err := decodePiecesRequest(request.Body)
	if err != nil {
		request.Reply(nil, rpc.Errorf(rpc.InvalidArgument, "read pieces: %v", err))
		return
	}
	budget := &s.readBudget
	if segment.ClassifySpan(read.span) == workclass.Interactive {
		budget = &s.interactiveReadBudget
	}
	s.runWithinBudget(budget, request, read.span.GetLength(), func() {
		s.restoreIfTrashed(read.ref)
		if reply, err := s.store.ReadPieces(read.ref, read.span); errors.Is(err, ErrNoPieceTable) {
			request.Reply(nil, nil)
		} else {
			request.Reply(&rpc.PooledBytes{Bytes: reply, Buffer: reply}, s.convertReadError(err))
		}
	})
}

func (s *Service) handleReadForPin(request *rpc.Request, ref block.Ref) {
	s.runInBackground(request, int(ref.Size), func() { s.serveRead(request, ref) })
}

func (s *Service) handleVerify(request *rpc.Request, ref block.Ref) {
	s.runInBackground(request, int(ref.Size), func() { s.verifyHash(ref) })
}

func (s *Service) restoreIfTrashed(ref block.Ref) {
	if info, _ := s.store.Lookup(ref.Hash); info.IsTrashed && s.store.Pin(ref, s.guard.cluster.Map().GCEpoch) {
		s.trashReadCount.Add(1)
		s.logger.Error("a read restored a block from the trash", "hash", ref.Hash)
	}
}

// serveRead ignores roles and versions: any copy whose hash verifies is right.
func (s *Service) serveRead(request *rpc.Request, ref block.Ref) {
	data, buffer, err := s.store.ReadPooled(ref.Hash)
	request.Reply(&rpc.PooledBytes{Bytes: data, Buffer: buffer}, s.convertReadError(err))
}

func (s *Service) convertReadError(err error) error {
	if err == nil {
		return nil
	}
	converted := &rpc.Error{Code: rpc.NotFound, Message: fmt.Sprintf("node %s: %v", s.guard.nodeID, err)}
	if errors.Is(err, segment.ErrUnreadable) || s.store.GetIndexError() != nil {
		converted.Hint = unreadableHint
	}
	return converted
}

// verifyHash quarantines a copy that passes its checksum but not its SHA-256.
func (s *Service) verifyHash(ref block.Ref) {
	// View itself quarantines a copy that it cannot return.
	_ = s.store.View(ref.Hash, func(stored Block) {
		if block.Sum(stored.Data) != ref.Hash {
			s.store.Quarantine(ref.Hash)
		}
	})
}

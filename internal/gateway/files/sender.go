package files

import (
	"context"
	"sync"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// Read-ahead of one response stops at whichever bound it reaches first.
const (
	readAheadBlocks = 256
	readAheadBytes  = 32 << 20
)

// pendingRead is a block in a blockSender's queue.
type pendingRead struct {
	ref  block.Ref
	done chan struct{} // nil if the read starts only when the block is sent
	data []byte
	err  error
}

// blockSender writes blocks to a sink in order, while it reads later ones.
// Read-ahead uses only spare buffer space; without any, blocks are read one by one.
type blockSender struct {
	service *Service
	ctx     context.Context
	request Request
	sink    Sink

	queue       []*pendingRead
	queuedBytes int64
	// reservedBytes covers the one large block that is not read ahead.
	reservedBytes int64
	reads         sync.WaitGroup
}

// addBlock queues ref, after sending as many earlier blocks as the bounds require.
func (s *blockSender) addBlock(ref block.Ref) error {
	if s.reservedBytes == 0 && ref.Size > UnreservedBytes {
		if err := s.service.ReserveBuffer(s.ctx, s.request.User, int64(ref.Size)); err != nil {
			return err
		}
		s.reservedBytes = int64(ref.Size)
	}
	read := &pendingRead{ref: ref}
	for len(s.queue) > 0 && !s.tryReadAhead(read) {
		if err := s.sendFirst(); err != nil {
			return err
		}
	}
	s.queue = append(s.queue, read)
	s.queuedBytes += int64(ref.Size)
	return nil
}

func (s *blockSender) tryReadAhead(read *pendingRead) bool {
	if len(s.queue) >= readAheadBlocks || s.queuedBytes >= readAheadBytes ||
		!s.service.buffers.TryAcquireSpare(s.request.User, int64(read.ref.Size)) {
		return false
	}
	read.done = make(chan struct{})
	if read.data = s.service.cache.Find(read.ref); read.data != nil {
		close(read.done)
		return true
	}
	s.reads.Go(func() {
		s.fetchBlock(read)
		close(read.done)
	})
	return true
}

func (s *blockSender) fetchBlock(read *pendingRead) {
	read.data, read.err = s.service.cache.Read(chain.WithTenant(s.ctx, uint64(s.request.Scope.Namespace)), read.ref)
}

func (s *blockSender) sendFirst() error {
	read := s.queue[0]
	defer s.removeFirst()
	if read.done != nil {
		<-read.done
	} else if read.data = s.service.cache.Find(read.ref); read.data == nil {
		s.fetchBlock(read)
	}
	if read.err != nil {
		return s.service.explainReadError(s.ctx, read.ref, read.err, s.sink.CheckAccess)
	}
	s.service.metrics.downloadedBytes.Add(float64(read.ref.Size))
	s.request.Monitor.StartTransfer()
	s.request.Monitor.RecordProgress()
	return s.sink.Write(read.ref, read.data)
}

func (s *blockSender) removeFirst() {
	read := s.queue[0]
	s.queue[0], s.queue = nil, s.queue[1:]
	s.queuedBytes -= int64(read.ref.Size)
	if read.done != nil {
		s.service.buffers.Release(s.request.User, int64(read.ref.Size))
	}
}

func (s *blockSender) sendRemaining() error {
	for len(s.queue) > 0 {
		if err := s.sendFirst(); err != nil {
			return err
		}
	}
	return nil
}

func (s *blockSender) close() {
	s.reads.Wait()
	for len(s.queue) > 0 {
		s.removeFirst()
	}
	if s.reservedBytes > 0 {
		s.service.buffers.Release(s.request.User, s.reservedBytes)
	}
}

package files

import (
	"context"
	"errors"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/gateway/blockcache"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// Read-ahead of one response stops at whichever bound it reaches first.
const (
	readAheadBlocks = 256
	readAheadBytes  = 32 << 20
)

// pendingRead is a span of a block in a blockSender's queue.
type pendingRead struct {
	span chain.Span
	// key has the whole pieces that cover span.
	key   blockcache.Key
	lease blockcache.Lease
	// spareBytes is the buffer space of a read-ahead, or 0 for the read that reservedBytes covers.
	spareBytes int64
}

func (r *pendingRead) getSize() int64 { return int64(r.key.Span.GetLength()) }

// blockSender writes blocks to a sink in order, while it reads later ones.
// Read-ahead uses only spare buffer space; without any, blocks are read one by one.
type blockSender struct {
	service *Service
	ctx     context.Context
	request Request
	sink    Sink

	queue       []pendingRead
	queuedBytes int64
	// reservedBytes covers the one large read that is not a read-ahead. No read of pieces exceeds maxReadSize.
	maxReadSize   int64
	reservedBytes int64
}

func (s *Service) newBlockSender(ctx context.Context, request Request, sink Sink, maxReadSize int64) *blockSender {
	return &blockSender{service: s, ctx: chain.WithTenant(ctx, uint64(request.Scope.Namespace)), request: request, sink: sink, maxReadSize: maxReadSize}
}

// addSpan starts the read of span of ref, after sending as many earlier ones as the bounds require.
func (s *blockSender) addSpan(ref block.Ref, span chain.Span) error {
	if s.reservedBytes == 0 {
		if err := s.reserveBuffer(min(int64(ref.Size), s.maxReadSize)); err != nil {
			return err
		}
	}
	read := pendingRead{span: span, key: blockcache.Key{Ref: ref, Span: span.Align(ref.Size)}}
	for len(s.queue) > 0 && !s.tryReserveReadAhead(&read) {
		if err := s.sendFirst(); err != nil {
			return err
		}
	}
	if s.sink.VerifiesHashes {
		read.lease = s.service.cache.AcquireUnhashed(s.ctx, ref)
	} else {
		read.lease = s.service.cache.Acquire(s.ctx, read.key)
	}
	s.queue = append(s.queue, read)
	s.queuedBytes += read.getSize()
	return nil
}

// reserveBuffer makes reservedBytes cover size. It releases first, so that two senders never wait for each other's reservation.
func (s *blockSender) reserveBuffer(size int64) error {
	if size <= max(UnreservedBytes, s.reservedBytes) {
		return nil
	}
	s.releaseBuffer()
	err := s.service.ReserveBuffer(s.ctx, s.request.User, size)
	if err == nil {
		s.reservedBytes = size
	}
	return err
}

func (s *blockSender) releaseBuffer() {
	if s.reservedBytes > 0 {
		s.service.ReleaseBuffer(s.request.User, s.reservedBytes)
		s.reservedBytes = 0
	}
}

func (s *blockSender) tryReserveReadAhead(read *pendingRead) bool {
	if len(s.queue) >= readAheadBlocks || s.queuedBytes >= readAheadBytes || !s.service.buffers.TryAcquireSpare(s.request.User, read.getSize()) {
		return false
	}
	read.spareBytes = read.getSize()
	return true
}

// waitForData reads and hashes the whole block if its copy has no piece table, or a wrong one.
func (s *blockSender) waitForData(read *pendingRead) ([]byte, error) {
	// A read waits for the link's window for as long as other reads make progress.
	s.request.Monitor.SuspendTimeout()
	defer s.request.Monitor.ResumeTimeout()
	data, err := read.lease.Wait(s.ctx, read.span)
	if !errors.Is(err, chain.ErrNoPieceTable) && !errors.Is(err, blockcache.ErrWrongHash) {
		return data, err
	}
	if err := s.reserveBuffer(int64(read.key.Ref.Size)); err != nil {
		return nil, err
	}
	read.lease.Release()
	read.lease = s.service.cache.Acquire(s.ctx, blockcache.NewBlockKey(read.key.Ref))
	return read.lease.Wait(s.ctx, read.span)
}

func (s *blockSender) sendFirst() error {
	read := &s.queue[0]
	defer s.removeFirst()
	data, err := s.waitForData(read)
	if err != nil {
		return s.service.explainReadError(s.ctx, read.key.Ref, err, s.sink.CheckAccess)
	}
	s.service.metrics.downloadedBytes.Add(float64(len(data)))
	s.request.Monitor.StartTransfer()
	if err = s.sink.Write(read.key.Ref, data); err != nil {
		read.lease.PreventReuse() // A failed write of HTTP/2 can return while its connection still reads data.
	}
	return err
}

func (s *blockSender) removeFirst() {
	read := s.queue[0]
	s.queue[0], s.queue = pendingRead{}, s.queue[1:]
	s.queuedBytes -= read.getSize()
	read.lease.Release()
	if read.spareBytes > 0 {
		s.service.buffers.Release(s.request.User, read.spareBytes)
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
	for len(s.queue) > 0 {
		s.removeFirst()
	}
	s.releaseBuffer()
}

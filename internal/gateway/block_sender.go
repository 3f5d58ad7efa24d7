package gateway

import (
	"context"
	"sync"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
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

// blockSender writes blocks to a response in order, while it reads later ones.
// Read-ahead uses only spare BufferSize; without any, blocks are read one by one.
type blockSender struct {
	gateway     *Gateway
	ctx         context.Context
	call        *call
	checkAccess func(context.Context) error
	writeBlock  func(ref block.Ref, data []byte) error

	queue       []*pendingRead
	queuedBytes int64
	reads       sync.WaitGroup
	cork        httpstream.Cork
}

// newBlockSender returns a sender that the caller must close. See reauthorizeDownload for checkAccess.
func (g *Gateway) newBlockSender(
	ctx context.Context, call *call, checkAccess func(context.Context) error, writeBlock func(block.Ref, []byte) error,
) *blockSender {
	return &blockSender{gateway: g, ctx: ctx, call: call, checkAccess: checkAccess, writeBlock: writeBlock, cork: httpstream.NewCork(call.writer, call.request)}
}

// addBlock queues ref, after sending as many earlier blocks as the bounds require.
func (s *blockSender) addBlock(ref block.Ref) error {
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
		!s.gateway.bufferLimiter.TryAcquireSpare(s.call.identity.User, int64(read.ref.Size)) {
		return false
	}
	read.done = make(chan struct{})
	if read.data = s.gateway.cache.Find(read.ref); read.data != nil {
		close(read.done)
		return true
	}
	s.reads.Go(func() {
		read.data, read.err = s.gateway.cache.Read(s.ctx, read.ref)
		close(read.done)
	})
	return true
}

func (s *blockSender) sendFirst() error {
	read := s.queue[0]
	defer s.removeFirst()
	if read.done == nil {
		read.data, read.err = s.gateway.cache.Read(s.ctx, read.ref)
	} else {
		<-read.done
	}
	if read.err != nil {
		return read.err
	}
	if err := s.call.reauthorizeDownload(s.ctx, s.checkAccess); err != nil {
		return err
	}
	s.gateway.metrics.downloadedBytes.Add(float64(read.ref.Size))
	s.call.watchdog.ignoreShard()
	s.call.watchdog.recordProgress()
	s.cork.Expect(len(read.data))
	return s.writeBlock(read.ref, read.data)
}

func (s *blockSender) removeFirst() {
	read := s.queue[0]
	s.queue[0], s.queue = nil, s.queue[1:]
	s.queuedBytes -= int64(read.ref.Size)
	if read.done != nil {
		s.call.releaseBuffer(int64(read.ref.Size))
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
	s.cork.Release()
	s.reads.Wait()
	for len(s.queue) > 0 {
		s.removeFirst()
	}
}

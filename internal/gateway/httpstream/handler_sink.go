package httpstream

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/gateway/fanout"
)

// handlerSink passes each send to the handler's goroutine, which may block.
type handlerSink struct {
	sends     chan []byte
	isWriting atomic.Bool
}

func (s *handlerSink) IsWritable() bool {
	return !s.isWriting.Load()
}

func (s *handlerSink) Send(data []byte) error {
	s.isWriting.Store(true)
	s.sends <- slices.Clone(data)
	return nil
}

// QueuesLastSend implements fanout.QueueingSink. Every send makes this sink unwritable for a moment, which must not drop the error event.
func (*handlerSink) QueuesLastSend() {}

func (s *handlerSink) Close() {
	close(s.sends)
}

func runHandlerSink(ctx context.Context, writer http.ResponseWriter, stream Stream) {
	sink := &handlerSink{sends: make(chan []byte, 2)}
	controller := http.NewResponseController(writer)
	stream.Start(sink)
	defer stream.Close(fanout.ErrDisconnected)
	for {
		select {
		case <-ctx.Done():
			return
		case data, isOpen := <-sink.sends:
			if !isOpen {
				return
			}
			for chunk := range slices.Chunk(data, progressChunkSize) {
				_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // unsupported by test recorders
				if _, err := writer.Write(chunk); err != nil {
					return
				}
			}
			if controller.Flush() != nil {
				return
			}
			sink.isWriting.Store(false)
			stream.Wake()
		}
	}
}

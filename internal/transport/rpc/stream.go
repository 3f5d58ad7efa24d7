package rpc

import (
	"cmp"
	"context"
	"sync"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

// Stream calls a method registered with HandleStream and passes each message to
// receive, in order, on the caller's goroutine. It returns nil when the handler
// returns nil, and otherwise the first error of the handler, the connection,
// receive or ctx. A slow receiver blocks only its own stream's handler.
func Stream[Item any, ItemPointer Pointer[Item]](ctx context.Context, pool *Pool, address string, method Method,
	request Marshaler, receive func(ItemPointer) error) error {
	return StreamWithDrain(ctx, pool, address, method, request, receive, func() context.Context { return ctx })
}

// StreamWithDrain is Stream, except that it calls getDrainContext if ctx ends while a message is partly received.
// That message is still passed to receive if it is complete before the returned context ends.
func StreamWithDrain[Item any, ItemPointer Pointer[Item]](ctx context.Context, pool *Pool, address string, method Method,
	request Marshaler, receive func(ItemPointer) error, getDrainContext func() context.Context) error {
	// The stream window bounds bodies.
	type backlog struct {
		bodies     [][]byte
		isFinished bool
		err        error
	}
	var (
		mutex   sync.Mutex
		pending backlog
		signal  = make(chan struct{}, 1)
	)
	connection := pool.getConnection(address)
	callID, err := connection.startCall(method, request, pendingCall{
		receiveItem: func(body []byte) {
			mutex.Lock()
			pending.bodies = append(pending.bodies, body)
			mutex.Unlock()
			wait.SendSignal(signal)
		},
		finish: func(_ []byte, err error) {
			mutex.Lock()
			pending.isFinished, pending.err = true, err
			mutex.Unlock()
			wait.SendSignal(signal)
		},
	})
	if err != nil {
		return err
	}
	defer connection.cancelCall(callID)

	var current backlog
	consumedBytes := 0
	for isDrained := false; !current.isFinished; {
		if isDrained {
			return ctx.Err()
		}
		select {
		case <-signal:
		case <-ctx.Done():
			if connection.incomingCallID.Load() != callID {
				return ctx.Err()
			}
			select {
			case <-signal:
				isDrained = true
			case <-getDrainContext().Done():
				return ctx.Err()
			}
		}
		mutex.Lock()
		current, pending = pending, backlog{bodies: current.bodies[:0]}
		mutex.Unlock()
		for _, body := range current.bodies {
			item := ItemPointer(new(Item))
			if err := item.UnmarshalVTUnsafe(body); err != nil {
				return err
			}
			if err := receive(item); err != nil {
				return err
			}
			for consumedBytes += headerSize + len(body); consumedBytes >= streamCreditSize; consumedBytes -= streamCreditSize {
				connection.sendControl(header{kind: kindCredit, callID: callID}, nil)
			}
		}
		clear(current.bodies)
	}
	return current.err
}

// HandleStream registers a handler that runs on its own goroutine and sends any
// number of messages. send blocks while the client is a full window behind, and
// must not be called concurrently. ctx ends when the client leaves.
func HandleStream[Input any, InputPointer Pointer[Input], Item Marshaler](server *Server, method Method,
	handler func(ctx context.Context, request InputPointer, send func(Item) error) error) {
	server.register(method, route{handleCall: func(call *serverCall, body []byte) (Marshaler, error) {
		request, err := decodeRequest[Input, InputPointer](body)
		if err != nil {
			return nil, err
		}
		return nil, handler(call.ctx, request, func(item Item) error { return call.sendItem(method, item) })
	}})
}

// sendItem authorizes method again, because a stream can outlast the access of its client.
func (c *serverCall) sendItem(method Method, item Marshaler) error {
	for c.ctx.Err() == nil && c.unconsumedBytes.Load() >= streamWindowSize {
		select {
		case <-c.creditSignal:
		case <-c.ctx.Done():
		}
	}
	if err := cmp.Or(c.ctx.Err(), c.connection.authorizeMethod(method)); err != nil {
		return err
	}
	c.unconsumedBytes.Add(int64(headerSize + item.SizeVT()))
	return c.connection.queue.enqueue(header{kind: kindStreamItem, callID: c.callID}, item)
}

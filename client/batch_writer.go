package client

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/coder/websocket"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/netio"
)

// batchWriter lies between the WebSocket and TLS. It turns one message into one system call.
type batchWriter struct {
	io.ReadWriteCloser
	socket *netio.Conn

	mutex sync.Mutex
	batch []byte // Non-nil during a message.
}

func (w *batchWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.batch == nil {
		return w.ReadWriteCloser.Write(data)
	}
	w.batch = append(w.batch, data...)
	return len(data), nil
}

// Close omits the TLS alert, whose write could block.
func (w *batchWriter) Close() error { return w.socket.Close() }

func (w *batchWriter) writeMessage(conn *websocket.Conn, message []byte) error {
	const maxWebSocketHeaderSize = 14
	if len(message)+maxWebSocketHeaderSize <= netio.SmallRecordSize {
		return conn.Write(context.Background(), websocket.MessageBinary, message)
	}
	w.mutex.Lock()
	w.batch = bufferpool.Get(len(message) + maxWebSocketHeaderSize)[:0]
	w.mutex.Unlock()
	err := conn.Write(context.Background(), websocket.MessageBinary, message)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.socket.Cork()
	_, writeError := netio.LimitRecordSize(w.ReadWriteCloser, int64(len(w.batch))).Write(w.batch)
	bufferpool.Put(w.batch)
	w.batch = nil
	return errors.Join(err, writeError, w.socket.Uncork())
}

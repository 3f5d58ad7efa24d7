package devicewire

import (
	"context"
	"errors"
	"io"

	"github.com/coder/websocket"
)

// NewReader returns a reader of the frames in the messages of conn. Closing the connection ends a read.
func NewReader(conn *websocket.Conn) Reader { return NewNotifyingReader(conn, func() {}) }

// NewNotifyingReader is NewReader that calls onMessageEnd whenever it needs the next message.
func NewNotifyingReader(conn *websocket.Conn, onMessageEnd func()) Reader {
	conn.SetReadLimit(-1) // No message is held in memory.
	return Reader{Source: &messageReader{conn: conn, onMessageEnd: onMessageEnd}}
}

// messageReader concatenates messages. websocket.NetConn does the same, but starts a timeout for every read.
type messageReader struct {
	conn         *websocket.Conn
	message      io.Reader
	onMessageEnd func()
}

func (r *messageReader) Read(buffer []byte) (count int, err error) {
	for count == 0 && err == nil {
		if r.message == nil {
			r.onMessageEnd()
			_, r.message, err = r.conn.Reader(context.Background())
		} else if count, err = r.message.Read(buffer); errors.Is(err, io.EOF) {
			r.message, err = nil, nil
		}
	}
	return count, err
}

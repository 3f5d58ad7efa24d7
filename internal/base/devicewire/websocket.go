package devicewire

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"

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

// MessageHeaderSpace is the size of the longest header of an unmasked WebSocket frame.
const MessageHeaderSpace = 10

// FinishServerMessage returns the binary WebSocket message (RFC 6455, section 5.2) of the payload that follows MessageHeaderSpace
// unused bytes in buffer. The library's writer has three locks and two buffers, which a heartbeat finds in no CPU cache.
func FinishServerMessage(buffer []byte) []byte {
	const finalBinaryFrame, maxShortLength, has16BitLength, has64BitLength = 0x82, 125, 126, 127
	header := append(make([]byte, 0, MessageHeaderSpace), finalBinaryFrame)
	switch length := len(buffer) - MessageHeaderSpace; {
	case length <= maxShortLength:
		header = append(header, byte(length))
	case length <= math.MaxUint16:
		header = binary.BigEndian.AppendUint16(append(header, has16BitLength), uint16(length))
	default:
		header = binary.BigEndian.AppendUint64(append(header, has64BitLength), uint64(length))
	}
	message := buffer[MessageHeaderSpace-len(header):]
	copy(message, header)
	return message
}

package httpstream

import (
	"bytes"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/fanout"
)

// sendBuffers holds one write before and after encryption.
type sendBuffers struct{ plaintext, ciphertext []byte }

var sendBufferPool = sync.Pool{New: func() any { return new(sendBuffers) }}

// socketSink writes a chunked HTTP/1.1 response to a hijacked connection.
type socketSink struct {
	hijacked   net.Conn // socket, or the TLS connection above it
	socket     *connection
	stream     Stream
	isDraining atomic.Bool // a goroutine is writing the rest of the last send
}

func startSocketSink(hijacked net.Conn, socket *connection, header http.Header, stream Stream) {
	sink := &socketSink{hijacked: hijacked, socket: socket, stream: stream}
	head := bytes.NewBufferString("HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n")
	_ = header.Write(head) // a bytes.Buffer cannot fail
	head.WriteString("\r\n")
	if sink.write(head.Bytes(), new([]byte)) != nil {
		stream.Close(fanout.ErrDisconnected)
	}
	stream.Start(sink)
}

func (s *socketSink) IsWritable() bool {
	return !s.isDraining.Load()
}

// Send writes data as one chunk. An empty chunk ends the response.
func (s *socketSink) Send(data []byte) error {
	buffers := sendBufferPool.Get().(*sendBuffers)
	defer sendBufferPool.Put(buffers)
	chunk := strconv.AppendInt(buffers.plaintext[:0], int64(len(data)), 16)
	chunk = append(append(chunk, "\r\n"...), data...)
	buffers.plaintext = append(chunk, "\r\n"...)
	return s.write(buffers.plaintext, &buffers.ciphertext)
}

func (s *socketSink) write(plaintext []byte, ciphertext *[]byte) error {
	*ciphertext = (*ciphertext)[:0]
	s.socket.capture = ciphertext
	_, err := s.hijacked.Write(plaintext)
	s.socket.capture = nil
	if err != nil {
		return err
	}
	count, err := s.socket.writeAvailable(*ciphertext)
	if err == nil && count < len(*ciphertext) {
		s.isDraining.Store(true)
		go s.drain(slices.Clone((*ciphertext)[count:]))
	}
	return err
}

// drain ends when the reader accepts remainder, at the timeout, or on Close.
func (s *socketSink) drain(remainder []byte) {
	_ = s.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // Write reports a closed socket
	if _, err := s.socket.Conn.Write(remainder); err != nil {
		s.stream.Close(fanout.ErrDisconnected)
		return
	}
	s.isDraining.Store(false)
	s.stream.Wake()
}

func (s *socketSink) Close() {
	if s.IsWritable() {
		_ = s.Send(nil) // best effort: the peer may be gone
	}
	_ = s.socket.Close()
}

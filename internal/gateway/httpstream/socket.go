package httpstream

import (
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/netio"
)

// A buffer has one of two capacities, so that a heartbeat takes no large one and a batch grows once.
const smallOutputCapacity, largeOutputCapacity = 2 << 10, 80 << 10

var errOutputFull = errors.New("the connection has too much unflushed output")

// outputBuffer accumulates writes in pooled memory, and holds none while it is empty.
type outputBuffer struct {
	mutex sync.Mutex
	data  []byte
	limit int // 0 for none
}

func (b *outputBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if size := len(b.data) + len(data); b.data == nil && size <= smallOutputCapacity {
		b.data = bufferpool.Get(smallOutputCapacity)[:0]
	} else if size > cap(b.data) {
		small := b.data
		b.data = append(bufferpool.Get(max(size, 2*len(small), largeOutputCapacity))[:0], small...)
		bufferpool.Put(small)
	}
	if b.limit > 0 && len(b.data) > b.limit {
		return 0, errOutputFull
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

func (b *outputBuffer) takeData() (data []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	data, b.data = b.data, nil
	return data
}

// Socket is a hijacked connection whose writes never block. crypto/tls cannot resume a
// partial write, so it encrypts into memory, and Flush sends that memory.
type Socket struct {
	net.Conn              // accepted, or the TLS connection above it
	accepted              *connection
	onWritable            func()
	unread                []byte // what net/http had read beyond the request
	plaintext, ciphertext outputBuffer
	isBlocked             atomic.Bool // by a write in progress, or for good
}

// CanHijack reports whether request arrived by HTTP/1.1 through a Listener.
func CanHijack(request *http.Request) bool { return findHTTP1Connection(request) != nil }

// Hijack takes over the connection of a request for which CanHijack holds. onWritable is called
// when a Flush that made IsWritable false has completed or failed.
func Hijack(writer http.ResponseWriter, request *http.Request, onWritable func()) (*Socket, error) {
	hijacked, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, err
	}
	socket := &Socket{Conn: hijacked, accepted: findHTTP1Connection(request), onWritable: onWritable}
	unread, _ := buffers.Peek(buffers.Reader.Buffered()) // It cannot fail.
	socket.unread = append([]byte(nil), unread...)
	socket.accepted.capture.Store(&socket.ciphertext)
	return socket, nil
}

// LimitUnsentBytes bounds the kernel's buffer for a caller that writes about byteCount bytes for each Flush. It also
// ends a connection whose peer provokes replies of the protocol layers without reading them. Call it before any Read.
func (s *Socket) LimitUnsentBytes(byteCount int) {
	s.accepted.LimitUnsentBytes(byteCount)
	s.plaintext.limit, s.ciphertext.limit = 2*byteCount, 2*byteCount
}

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		return s.Conn.Read(buffer)
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// Write holds data until Flush.
func (s *Socket) Write(data []byte) (int, error) { return s.plaintext.Write(data) }

// IsWritable reports whether Flush may be called. It stays false after Abort.
func (s *Socket) IsWritable() bool { return !s.isBlocked.Load() && !s.IsClosed() }

// IsClosed reports whether the connection has been closed at this end.
func (s *Socket) IsClosed() bool { return s.accepted.isClosed.Load() }

// Flush sends what was written. Calls must be sequential.
func (s *Socket) Flush() error { return s.Send(nil) }

// Send is Write and Flush without a copy of data. No concurrent Write can divide data.
func (s *Socket) Send(data []byte) error {
	written := s.plaintext.takeData()
	defer bufferpool.Put(written)
	for _, plaintext := range [...][]byte{written, data} {
		if len(plaintext) == 0 {
			continue
		}
		if _, err := netio.LimitRecordSize(s.Conn, int64(len(plaintext))).Write(plaintext); err != nil {
			return err
		}
	}
	ciphertext := s.ciphertext.takeData()
	defer bufferpool.Put(ciphertext)
	count, err := s.accepted.writeAvailable(ciphertext)
	if err == nil && count < len(ciphertext) {
		s.isBlocked.Store(true)
		go s.writeRemainder(append([]byte(nil), ciphertext[count:]...))
	}
	return err
}

// writeRemainder ends when the peer accepts remainder, at the timeout, or on Abort.
func (s *Socket) writeRemainder(remainder []byte) {
	if writeWhileProgressing(s.accepted.Conn, remainder) != nil {
		s.Abort()
	}
	s.isBlocked.Store(false)
	s.onWritable()
}

// progressWriter is the part of netio.Conn that writeWhileProgressing uses.
type progressWriter interface {
	Write(data []byte) (int, error)
	SetWriteDeadline(deadline time.Time) error
	CountAcknowledgedBytes() uint64
}

// writeWhileProgressing fails after a writeTimeout without progress. Acknowledged bytes
// count too, because a socket becomes writable only when a third of its buffer is free.
func writeWhileProgressing(destination progressWriter, data []byte) error {
	const progressChecksPerTimeout = 24
	for progressTime := time.Now(); ; {
		acknowledgedBytes := destination.CountAcknowledgedBytes()
		_ = destination.SetWriteDeadline(time.Now().Add(writeTimeout / progressChecksPerTimeout)) // Write reports a closed socket.
		count, err := destination.Write(data)
		if count > 0 || destination.CountAcknowledgedBytes() != acknowledgedBytes {
			data, progressTime = data[count:], time.Now()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(progressTime) >= writeTimeout {
			return err
		}
	}
}

// Abort closes the connection without a TLS alert. It does not wait for a blocked reader to run.
func (s *Socket) Abort() {
	if s.accepted.recordClose() {
		go s.accepted.socket.Close()
	}
}

// Close is Abort.
func (s *Socket) Close() error {
	s.Abort()
	return nil
}

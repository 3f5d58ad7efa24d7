package rpc

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

// chunkList is a sequence of encoded frames.
type chunkList struct {
	buffers [][]byte
	// owners has, for each of buffers, the request whose Body it is, or nil if it belongs to the list.
	owners []*Request
}

func (l *chunkList) appendChunk(buffer []byte, owner *Request) {
	l.buffers, l.owners = append(l.buffers, buffer), append(l.owners, owner)
}

// appendSmallFrame encodes a frame of size bytes into the spare capacity of the last chunk, or into a new one.
func (l *chunkList) appendSmallFrame(frame header, message Marshaler, size int) error {
	last := len(l.buffers) - 1
	if last < 0 || len(l.buffers[last])+size > cap(l.buffers[last]) {
		l.appendChunk(bufferpool.Get(chunkSize)[:0], nil)
		last++
	}
	offset := len(l.buffers[last])
	extended := l.buffers[last][:offset+size]
	if err := encodeFrame(extended[offset:], frame, message); err != nil {
		return err
	}
	l.buffers[last] = extended
	return nil
}

// appendForwarded inserts the body of request, without a copy, after the header in headerAndSuffix.
func (l *chunkList) appendForwarded(headerAndSuffix []byte, request *Request) {
	request.borrowerCount.Add(1)
	l.appendChunk(slices.Clip(headerAndSuffix[:headerSize]), nil)
	l.appendChunk(request.Body, request)
	l.appendChunk(headerAndSuffix[headerSize:], nil)
}

// appendPooled inserts the data of message, without a copy, after encodedHeader.
func (l *chunkList) appendPooled(encodedHeader []byte, message *PooledBytes) {
	l.appendChunk(encodedHeader, nil)
	l.appendChunk(slices.Clip(message.Bytes), &Request{Body: message.Buffer})
}

// recycle releases every chunk and empties the list.
func (l *chunkList) recycle() {
	for index, owner := range l.owners {
		if owner != nil {
			owner.Release()
		} else {
			bufferpool.Put(l.buffers[index])
		}
	}
	clear(l.buffers)
	clear(l.owners)
	l.buffers, l.owners = l.buffers[:0], l.owners[:0]
}

// PooledBytes is Bytes that is sent without a copy. The connection takes over Buffer, a result
// of bufferpool.Get that contains Bytes, so the sender must not use either afterwards.
type PooledBytes struct {
	Bytes
	Buffer []byte
}

// forwardedMessage is the body of a received request followed by suffix.
type forwardedMessage struct {
	request *Request
	suffix  Marshaler
}

func (m *forwardedMessage) SizeVT() int { return len(m.request.Body) + m.suffix.SizeVT() }

func (m *forwardedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	_, err := m.suffix.MarshalToSizedBufferVT(buffer[copy(buffer, m.request.Body):])
	return len(buffer), err
}

// encodeWithoutBody returns the frame's header followed by the suffix.
func (m *forwardedMessage) encodeWithoutBody(frame header) ([]byte, error) {
	buffer := make([]byte, headerSize+m.suffix.SizeVT())
	encodeHeader(buffer, frame, m.SizeVT())
	_, err := m.suffix.MarshalToSizedBufferVT(buffer[headerSize:])
	return buffer, err
}

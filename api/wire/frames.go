// Package wire is the compact encoding of journal entries and watch streams.
//
// A stream of api.MediaTypeWatch is a sequence of frames with big-endian integers:
//
//	heartbeat:  | length = 0 (4) |
//	entry:      | length (4) | namespace ID (8) | seq (8) | protobuf JournalEntry |
//
// length counts the bytes after it. A frame holds one entry, so a gateway
// encodes it once and serves any range by concatenation. The header repeats the
// seq, so a reader can check order and advance its cursor without decoding.
// A stream starts with a heartbeat and has one at least every second.
package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/tessera-drive/tessera/api"
)

const (
	// HeartbeatFrame is the encoding of a heartbeat.
	HeartbeatFrame = "\x00\x00\x00\x00"
	// EntryHeaderSize is the length of an entry frame before the protobuf message.
	EntryHeaderSize = 20
	// MaxFrameSize bounds the memory that a reader spends on one frame.
	MaxFrameSize = 64 << 20

	lengthSize = len(HeartbeatFrame)
)

// EntryFrame is a journal entry that has not been decoded.
type EntryFrame struct {
	Namespace api.NamespaceID
	Seq       api.Seq
	// Encoded is the argument for DecodeEntry.
	Encoded []byte
}

// AppendTo appends the encoding of f to buffer.
func (f EntryFrame) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(EntryHeaderSize-lengthSize+len(f.Encoded)))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.Namespace))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.Seq))
	return append(buffer, f.Encoded...)
}

// ParseFrames appends the complete entry frames at the start of data to frames
// and skips heartbeats. It returns the number of bytes consumed. The frames alias data.
func ParseFrames(frames []EntryFrame, data []byte) ([]EntryFrame, int, error) {
	offset := 0
	for len(data)-offset >= lengthSize {
		frame := data[offset:]
		size := int64(lengthSize) + int64(binary.BigEndian.Uint32(frame))
		if size == int64(lengthSize) {
			offset += lengthSize
			continue
		}
		if size < EntryHeaderSize || size > MaxFrameSize {
			return frames, offset, fmt.Errorf("watch frame has %d bytes, expected %d to %d", size, EntryHeaderSize, MaxFrameSize)
		}
		if int64(len(frame)) < size {
			break
		}
		frames = append(frames, EntryFrame{
			Namespace: api.NamespaceID(binary.BigEndian.Uint64(frame[lengthSize:])),
			Seq:       api.Seq(binary.BigEndian.Uint64(frame[lengthSize+8:])),
			Encoded:   frame[EntryHeaderSize:size],
		})
		offset += int(size)
	}
	return frames, offset, nil
}

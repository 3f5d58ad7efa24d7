// Package backup copies the state of all Raft groups to a file, and from a file
// into empty groups. It treats the state as opaque key-value pairs.
//
// A file is a series of Zstandard frames with content checksums. They hold
// length-delimited protobuf messages: a Header, and then the Chunks of each group
// in descending order of group ID. The control group is therefore last, so it has
// every user that a shard names and a GC epoch of at least every shard's fence.
// A metadata node compresses each group into one frame. Version 0.1.0 wrote one frame for all.
package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	formatVersion = 1
	// windowSize bounds the memory of compression and decompression.
	windowSize = 4 << 20
	// maxMessageBytes is well above the size of a chunk.
	maxMessageBytes = 4 * chunkBytes
)

// Chunk holds consecutive key-value pairs of one group.
type Chunk = backuppb.Chunk

// Summary describes a complete backup file.
type Summary struct {
	BackupID  string `json:"backup_id"`
	ClusterID string `json:"cluster_id"`
	HistoryID string `json:"history_id"`
	// StartTime is by the gateway's clock. The backup has every commit acknowledged before it.
	StartTime  time.Time `json:"start_time"`
	GroupCount int       `json:"group_count"`
	// StateBytes is the size of the keys and values before compression.
	StateBytes uint64 `json:"state_bytes"`
}

func makeHeader(plan api.BackupPlan) *backuppb.Header {
	return &backuppb.Header{
		FormatVersion: formatVersion, BackupId: plan.BackupID, ClusterId: plan.ClusterID, HistoryId: GetHistoryID(plan),
		GroupCount: uint32(plan.GroupCount), StartUnixMs: plan.StartTime.UnixMilli(),
	}
}

func summarizeHeader(header *backuppb.Header) Summary {
	return Summary{
		BackupID: header.BackupId, ClusterID: header.ClusterId, HistoryID: header.HistoryId,
		StartTime: time.UnixMilli(header.StartUnixMs).UTC(), GroupCount: int(header.GroupCount),
	}
}

// writeFile writes header, and calls appendGroup to add the frame of each group to output.
// It leaves output without a last chunk if it fails, so ReadFile refuses it.
func writeFile(output io.Writer, header *backuppb.Header, appendGroup func(group uint32) error) error {
	if err := writeFrame(output, func(messages *messageWriter) error { return messages.writeMessage(header) }); err != nil {
		return err
	}
	for remainingCount := header.GroupCount; remainingCount > 0; remainingCount-- {
		if err := appendGroup(remainingCount - 1); err != nil {
			return fmt.Errorf("export group %d: %w", remainingCount-1, err)
		}
	}
	return nil
}

func writeFrame(output io.Writer, writeMessages func(*messageWriter) error) error {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowSize))
	if err != nil {
		return err
	}
	if err := writeMessages(&messageWriter{output: compressor}); err != nil {
		return err
	}
	return compressor.Close()
}

// readFrames fails unless readMessages consumes all of input, and the checksums match.
func readFrames(input io.Reader, readMessages func(*bufio.Reader) error) error {
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	messages := bufio.NewReader(decompressor)
	if err := readMessages(messages); err != nil {
		return err
	}
	if _, err := messages.ReadByte(); err == nil {
		return newDamageError(errors.New("data follows the last chunk"))
	} else if !errors.Is(err, io.EOF) {
		return newDamageError(err)
	}
	return nil
}

// ReadFile passes each chunk of a backup file to receive, which may be nil. A checksum
// follows its chunks, so they are valid only if ReadFile returns no error.
func ReadFile(input io.Reader, receive func(*Chunk) error) (summary Summary, err error) {
	err = readFrames(input, func(messages *bufio.Reader) error {
		var header backuppb.Header
		if err := readMessage(messages, &header); err != nil {
			return newDamageError(err)
		}
		if header.FormatVersion != formatVersion {
			return fmt.Errorf("the backup has format version %d, this release supports %d", header.FormatVersion, formatVersion)
		}
		summary = summarizeHeader(&header)
		for remainingCount := header.GroupCount; remainingCount > 0; remainingCount-- {
			stateBytes, err := readGroup(messages, remainingCount-1, receive)
			if err != nil {
				return err
			}
			summary.StateBytes += stateBytes
		}
		return nil
	})
	return summary, err
}

// verifyGroup checks that input is the frame of group, and returns the size of its keys and values.
func verifyGroup(input io.Reader, group uint32) (stateBytes uint64, err error) {
	err = readFrames(input, func(messages *bufio.Reader) (err error) {
		stateBytes, err = readGroup(messages, group, nil)
		return err
	})
	return stateBytes, err
}

func readGroup(messages *bufio.Reader, group uint32, receive func(*Chunk) error) (stateBytes uint64, err error) {
	for {
		chunk := &Chunk{}
		if err := readMessage(messages, chunk); err != nil {
			return 0, newDamageError(err)
		}
		if chunk.Group != group || len(chunk.Keys) != len(chunk.Values) {
			return 0, newDamageError(fmt.Errorf("malformed chunk of group %d, expected group %d", chunk.Group, group))
		}
		for index, key := range chunk.Keys {
			stateBytes += uint64(len(key) + len(chunk.Values[index]))
		}
		if receive != nil {
			err = receive(chunk)
		}
		if err != nil || chunk.IsLast {
			return stateBytes, err
		}
	}
}

// messageWriter writes the format of protodelim, without reflection.
type messageWriter struct {
	output io.Writer
	// buffer holds the last message.
	buffer []byte
}

func (w *messageWriter) writeMessage(message rpc.Marshaler) error {
	size := message.SizeVT()
	w.buffer = slices.Grow(binary.AppendUvarint(w.buffer[:0], uint64(size)), size)
	prefixLength := len(w.buffer)
	w.buffer = w.buffer[:prefixLength+size]
	_, err := message.MarshalToSizedBufferVT(w.buffer[prefixLength:])
	if err == nil {
		_, err = w.output.Write(w.buffer)
	}
	return err
}

// readMessage decodes without an allocation for each key and value.
func readMessage(input *bufio.Reader, message rpc.Unmarshaler) error {
	size, err := binary.ReadUvarint(input)
	if err != nil {
		return err
	} else if size > maxMessageBytes {
		return fmt.Errorf("a message has %d bytes, the limit is %d", size, maxMessageBytes)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(input, encoded); err != nil {
		return err
	}
	return message.UnmarshalVTUnsafe(encoded)
}

func newDamageError(cause error) error {
	return fmt.Errorf("the file is incomplete, damaged or not a Tessera backup: %w", cause)
}

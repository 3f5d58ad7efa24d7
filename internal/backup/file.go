// Package backup copies the state of all Raft groups to a file, and from a file
// into empty groups. It treats the state as opaque key-value pairs.
//
// A file is one Zstandard frame with a content checksum. It holds
// length-delimited protobuf messages: a Header, and then the Chunks of each group
// in descending order of group ID. The control group is therefore last, so it has
// every user that a shard names and a GC epoch of at least every shard's fence.
package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tessera-drive/tessera/internal/backup/backuppb"
)

const (
	formatVersion = 1
	// windowSize bounds the memory of compression and decompression.
	windowSize = 4 << 20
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

// exportFunc passes the chunks of one snapshot of group to receive.
type exportFunc func(group uint32, receive func(*Chunk) error) error

// writeFile leaves output without a last chunk if it fails, so ReadFile refuses it.
func writeFile(output io.Writer, header *backuppb.Header, exportGroup exportFunc) error {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowSize))
	if err != nil {
		return err
	}
	if _, err := protodelim.MarshalTo(compressor, header); err != nil {
		return err
	}
	for remainingCount := header.GroupCount; remainingCount > 0; remainingCount-- {
		err := exportGroup(remainingCount-1, func(chunk *Chunk) error {
			_, err := protodelim.MarshalTo(compressor, chunk)
			return err
		})
		if err != nil {
			return fmt.Errorf("export group %d: %w", remainingCount-1, err)
		}
	}
	return compressor.Close()
}

// ReadFile passes each chunk of a backup file to receive, which may be nil. The
// checksum is at the end, so the chunks are valid only if ReadFile returns no error.
func ReadFile(input io.Reader, receive func(*Chunk) error) (Summary, error) {
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize))
	if err != nil {
		return Summary{}, err
	}
	defer decompressor.Close()
	messages := bufio.NewReader(decompressor)
	var header backuppb.Header
	if err := protodelim.UnmarshalFrom(messages, &header); err != nil {
		return Summary{}, newDamageError(err)
	}
	if header.FormatVersion != formatVersion {
		return Summary{}, fmt.Errorf("the backup has format version %d, this release supports %d", header.FormatVersion, formatVersion)
	}
	summary := Summary{
		BackupID: header.BackupId, ClusterID: header.ClusterId, HistoryID: header.HistoryId,
		StartTime: time.UnixMilli(header.StartUnixMs).UTC(), GroupCount: int(header.GroupCount),
	}
	for remainingCount := header.GroupCount; remainingCount > 0; {
		chunk := &Chunk{}
		if err := protodelim.UnmarshalFrom(messages, chunk); err != nil {
			return Summary{}, newDamageError(err)
		}
		if chunk.Group != remainingCount-1 || len(chunk.Keys) != len(chunk.Values) {
			return Summary{}, newDamageError(fmt.Errorf("malformed chunk of group %d, expected group %d", chunk.Group, remainingCount-1))
		}
		for index, key := range chunk.Keys {
			summary.StateBytes += uint64(len(key) + len(chunk.Values[index]))
		}
		if chunk.IsLast {
			remainingCount--
		}
		if receive != nil {
			if err := receive(chunk); err != nil {
				return Summary{}, err
			}
		}
	}
	if _, err := messages.ReadByte(); err == nil {
		return Summary{}, newDamageError(errors.New("data follows the last chunk"))
	} else if !errors.Is(err, io.EOF) {
		return Summary{}, newDamageError(err)
	}
	return summary, nil
}

func newDamageError(cause error) error {
	return fmt.Errorf("the file is incomplete, damaged or not a Tessera backup: %w", cause)
}

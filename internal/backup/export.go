package backup

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodExport rpc.Method = 610
	methodImport rpc.Method = 611

	// chunkBytes bounds a chunk, except for its last key, so that it fits in a Raft entry.
	chunkBytes = 1 << 20
	// pairOverheadBytes bounds the protobuf framing of a key and its value.
	pairOverheadBytes = 8
	// exportMemory covers the time between two exports of one backup.
	exportMemory = time.Minute
)

// maxRate keeps the scan and the compression to about half a core.
var maxRate = settings.Bytes("backup.max_rate", 64<<20,
	"Uncompressed metadata that each metadata node reads per second for backups. 0 removes the limit.")

// ExportCheck refuses request with rpc.FailedPrecondition if state has other splits than it states.
type ExportCheck func(request *backuppb.ExportRequest, group *multiraft.Group, state kv.Reader) error

// HandleRequests makes a metadata node serve exports and imports of its groups. An export scans the result of redactState.
// isExporting reports whether an export has made progress within exportMemory.
func HandleRequests(runtime *node.Runtime, host *multiraft.Host, check ExportCheck, redactState func(group uint32, state kv.Reader) kv.Reader) (isExporting func() bool) {
	var limiter settings.Limiter
	var exportTime atomic.Pointer[time.Time]
	exportTime.Store(&time.Time{})
	exportedBytes := promauto.With(runtime.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tessera_backup_exported_bytes_total", Help: "Uncompressed metadata that this node has read for backups.",
	})
	rpc.HandleStream(runtime.Server, methodExport, func(ctx context.Context, request *backuppb.ExportRequest, send func(rpc.Bytes) error) error {
		group := host.Group(multiraft.GroupID(request.Group))
		ctx, cancel := group.WithStorageLifetime(ctx)
		defer cancel()
		err := sendOutput(ctx, send, func(output io.Writer) error {
			return group.ReadLong(ctx, func(state kv.Reader) error {
				if err := check(request, group, state); err != nil {
					return err
				}
				return writeGroup(output, request.Group, redactState(request.Group, state), func(byteCount int) error {
					exportTime.Store(new(time.Now()))
					exportedBytes.Add(float64(byteCount))
					return limiter.Wait(ctx, byteCount, func() int64 { return maxRate.Get(runtime.Settings) })
				})
			})
		})
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return multiraft.ToRPCError(err)
	})
	rpc.HandleUnary(runtime.Server, methodImport, func(ctx context.Context, request *backuppb.ImportRequest) (rpc.Bytes, error) {
		return nil, proposeImport(ctx, host.Group(multiraft.GroupID(request.Chunk.GetGroup())), request)
	})
	return func() bool { return time.Since(*exportTime.Load()) < exportMemory }
}

// sendOutput sends what write writes. A write fails when ctx ends, even while send waits for a peer that does not read.
func sendOutput(ctx context.Context, send func(rpc.Bytes) error, write func(io.Writer) error) error {
	items := make(chan rpc.Bytes)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		defer close(items)
		return write(streamWriter(func(item rpc.Bytes) error {
			select {
			case items <- item:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}))
	})
	tasks.Go(func() error {
		for item := range items {
			if err := send(item); err != nil {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

// streamWriter sends each write as one item of a stream.
type streamWriter func(rpc.Bytes) error

func (send streamWriter) Write(data []byte) (int, error) { return len(data), send(bytes.Clone(data)) }

// writeGroup writes the frame of one group. It calls admit with the size of each chunk, once that is written.
func writeGroup(output io.Writer, group uint32, state kv.Reader, admit func(byteCount int) error) error {
	return writeFrame(output, func(messages *messageWriter) error {
		return exportState(group, state, func(chunk *Chunk) error {
			if err := messages.writeMessage(chunk); err != nil {
				return err
			}
			return admit(len(messages.buffer))
		})
	})
}

func exportState(group uint32, state kv.Reader, send func(*Chunk) error) error {
	chunk, freeBytes := &Chunk{Group: group}, chunkBytes
	// A chunk's pairs share one buffer.
	buffer := make([]byte, 0, chunkBytes)
	copyBytes := func(source []byte) []byte {
		buffer = append(buffer, source...)
		return buffer[len(buffer)-len(source) : len(buffer) : len(buffer)]
	}
	for key, value := range state.Scan(nil, nil) {
		if string(key) == progressKey {
			continue
		}
		for isPending := true; isPending; {
			size := min(len(value), freeBytes)
			chunk.Keys, chunk.Values = append(chunk.Keys, copyBytes(key)), append(chunk.Values, copyBytes(value[:size]))
			value, isPending = value[size:], size < len(value)
			if freeBytes -= pairOverheadBytes + len(key) + size; freeBytes > 0 {
				continue
			}
			if err := send(chunk); err != nil {
				return err
			}
			expectedCount := len(chunk.Keys) * 9 / 8
			chunk = &Chunk{Group: group, IsContinuation: isPending, Keys: make([][]byte, 0, expectedCount), Values: make([][]byte, 0, expectedCount)}
			buffer, freeBytes = make([]byte, 0, chunkBytes), chunkBytes
		}
	}
	if err := state.Err(); err != nil {
		return err
	}
	chunk.IsLast = true
	return send(chunk)
}

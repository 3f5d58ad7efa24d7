package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"time"

	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/multiraft"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
	"github.com/tessera-drive/tessera/internal/route"
	"github.com/tessera-drive/tessera/internal/rpc"
)

const (
	methodExport rpc.Method = 610
	methodImport rpc.Method = 611

	// chunkBytes bounds a chunk, except for its last key, so that it fits in a Raft entry.
	chunkBytes = 1 << 20
	// pairOverheadBytes bounds the protobuf framing of a key and its value.
	pairOverheadBytes = 8
)

// HandleRequests makes a metadata node serve exports and imports of its groups.
func HandleRequests(server *rpc.Server, host *multiraft.Host) {
	rpc.HandleStream(server, methodExport, func(ctx context.Context, request *backuppb.ExportRequest, send func(*Chunk) error) error {
		return multiraft.ToRPCError(host.Group(multiraft.GroupID(request.Group)).Read(ctx, func(state kv.Reader) error {
			return exportState(request.Group, state, send)
		}))
	})
	rpc.HandleUnary(server, methodImport, func(ctx context.Context, request *backuppb.ImportRequest) (rpc.Bytes, error) {
		return nil, proposeImport(ctx, host.Group(multiraft.GroupID(request.Chunk.GetGroup())), request)
	})
}

// Write writes a backup of a running cluster to output. Each group is read from
// one linearizable snapshot, without blocking commits.
func Write(ctx context.Context, output io.Writer, clusterID string, pool *rpc.Pool, controlClient *control.Client) error {
	initial, err := controlClient.Refresh(ctx)
	if err != nil {
		return err
	}
	header := &backuppb.Header{
		FormatVersion: formatVersion, BackupId: rand.Text(), ClusterId: clusterID, HistoryId: initial.HistoryID,
		GroupCount: uint32(len(initial.Groups)), StartUnixMs: time.Now().UnixMilli(),
	}
	return writeFile(output, header, func(group uint32, receive func(*Chunk) error) error {
		if err := streamGroup(ctx, pool, controlClient.Router(), group, receive); err != nil {
			return err
		}
		current, err := controlClient.Refresh(ctx)
		if err == nil && current.HistoryID != initial.HistoryID {
			err = rpc.Errorf(rpc.Unavailable, "the history ID changed from %s to %s during the backup", initial.HistoryID, current.HistoryID)
		}
		return err
	})
}

// streamGroup retries only before the first chunk, because all chunks must come from one snapshot.
func streamGroup(ctx context.Context, pool *rpc.Pool, router *route.Router, group uint32, receive func(*Chunk) error) error {
	const startTimeout = 30 * time.Second
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTimer := time.AfterFunc(startTimeout, cancel)
	defer startTimer.Stop()
	var streamError error
	hasStarted := false
	err := router.Do(ctx, group, func(ctx context.Context, address string) error {
		streamError = rpc.Stream(ctx, pool, address, methodExport, &backuppb.ExportRequest{Group: group}, func(chunk *Chunk) error {
			hasStarted = true
			startTimer.Stop()
			return receive(chunk)
		})
		if hasStarted {
			return nil
		}
		return streamError
	})
	if err != nil {
		return err
	}
	return streamError
}

func exportState(group uint32, state kv.Reader, send func(*Chunk) error) error {
	chunk, freeBytes := &Chunk{Group: group}, chunkBytes
	for key, value := range state.Scan(nil, nil) {
		if string(key) == progressKey {
			continue
		}
		for isPending := true; isPending; {
			size := min(len(value), freeBytes)
			chunk.Keys, chunk.Values = append(chunk.Keys, bytes.Clone(key)), append(chunk.Values, bytes.Clone(value[:size]))
			value, isPending = value[size:], size < len(value)
			if freeBytes -= pairOverheadBytes + len(key) + size; freeBytes > 0 {
				continue
			}
			if err := send(chunk); err != nil {
				return err
			}
			chunk, freeBytes = &Chunk{Group: group, IsContinuation: isPending}, chunkBytes
		}
	}
	if err := state.Err(); err != nil {
		return err
	}
	chunk.IsLast = true
	return send(chunk)
}

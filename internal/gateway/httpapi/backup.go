package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// backupWriteTimeout keeps a client that has stopped reading from holding a snapshot open.
const backupWriteTimeout = time.Minute

func init() {
	registerEndpoint(endpoint{pattern: "GET /v1/cluster/backup", access: accessBackup, isLongRunning: true, handle: bindHandler(clusterEndpoints.downloadBackup)})
	registerEndpoint(endpoint{pattern: "GET /v1/cluster/backup/plan", access: accessBackup, handle: bindHandler(clusterEndpoints.planBackup)})
	registerEndpoint(endpoint{
		pattern: "GET /v1/cluster/backup/groups/{group}", parameters: []string{"history_id"},
		access: accessBackup, isLongRunning: true, handle: bindHandler(clusterEndpoints.downloadBackupGroup),
	})
}

// maxBackupStreams bounds the snapshots that one gateway holds open.
const maxBackupStreams = 2 * backup.MaxParallelCount

// maintenance holds the state of the backup endpoint.
type maintenance struct {
	pool        *rpc.Pool
	backupCount atomic.Int32
	// contentAuditTimes holds, by device ID, when the audit log last recorded a backup of content.
	contentAuditTimes sync.Map
}

// backupWriter starts the response at the first write, so that an earlier failure is reported as a problem.
type backupWriter struct{ call *call }

// Write checks the credential before each chunk, because a slow reader can take long for data.
func (w backupWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, progressChunkSize) {
		count, err := w.writeChunk(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func (w backupWriter) writeChunk(data []byte) (int, error) {
	if err := w.call.reauthorizeCredential(); err != nil {
		return 0, err
	}
	if !w.call.hasResponded {
		w.call.hasResponded = true
		w.call.writer.Header().Set("Content-Type", api.MediaTypeBackup)
		w.call.writer.Header().Set("Cache-Control", "no-store")
	}
	if err := http.NewResponseController(w.call.writer).SetWriteDeadline(time.Now().Add(backupWriteTimeout)); err != nil {
		return 0, err
	}
	return w.call.writer.Write(data)
}

func (h clusterEndpoints) newBackupRelay() backup.Relay {
	return backup.Relay{ClusterID: h.runtime.ClusterID, Pool: h.maintenance.pool, Control: h.control}
}

func (h clusterEndpoints) planBackup(ctx context.Context, call *call) error {
	return call.writeResult(h.newBackupRelay().PlanBackup(ctx, h.control.Clock.Now()))
}

func (h clusterEndpoints) downloadBackup(ctx context.Context, call *call) error {
	return h.streamBackup(ctx, call, "", func(relay backup.Relay) error {
		plan, err := relay.PlanBackup(ctx, h.control.Clock.Now())
		if err != nil {
			return err
		}
		return relay.WriteFile(ctx, backupWriter{call}, plan)
	})
}

func (h clusterEndpoints) downloadBackupGroup(ctx context.Context, call *call) error {
	group, err := strconv.ParseUint(call.request.PathValue("group"), 10, 32)
	historyID := call.query.Get("history_id")
	if err != nil || historyID == "" {
		return api.NewProblem(api.CodeInvalidRequest, "expected a group number and a history_id, received %q and %q", call.request.PathValue("group"), historyID)
	}
	return h.streamBackup(ctx, call, fmt.Sprint("group ", group), func(relay backup.Relay) error {
		return relay.WriteGroup(ctx, backupWriter{call}, historyID, uint32(group))
	})
}

func (h clusterEndpoints) streamBackup(ctx context.Context, call *call, auditDetail string, write func(backup.Relay) error) error {
	defer h.maintenance.backupCount.Add(-1)
	if h.maintenance.backupCount.Add(1) > maxBackupStreams {
		return api.NewProblem(api.CodeOverloaded, "this gateway already writes %d backup streams", maxBackupStreams)
	}
	if err := h.recordAudit(ctx, call, "cluster.backup", "cluster", auditDetail); err != nil {
		return err
	}
	return write(h.newBackupRelay())
}

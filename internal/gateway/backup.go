package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/backup"
)

// backupWriteTimeout keeps a client that has stopped reading from holding a snapshot open.
const backupWriteTimeout = time.Minute

func init() {
	registerEndpoint(endpoint{pattern: "GET /v1/cluster/backup", access: accessAdministrator, isLongRunning: true, handle: (*Gateway).downloadBackup})
}

// backupWriter starts the response at the first write, so that an earlier failure is reported as a problem.
type backupWriter struct{ call *call }

func (w backupWriter) Write(data []byte) (int, error) {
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

func (g *Gateway) downloadBackup(ctx context.Context, call *call) error {
	return g.maintenance.admitRun(call, &struct{}{}, func() error {
		if err := g.recordAudit(ctx, call, "cluster.backup", "cluster", ""); err != nil {
			return err
		}
		return backup.Write(ctx, backupWriter{call}, g.runtime.ClusterID, g.maintenance.pool, g.control)
	})
}

package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

const (
	// backupAuditInterval is the period at which the audit log records that a device reads content for a backup.
	backupAuditInterval = time.Hour
	// backupReadTimeout bounds the reads of one request, which wait for the disks' background schedulers.
	backupReadTimeout = 5 * time.Minute
)

func init() {
	registerEndpoint(endpoint{
		pattern: "POST /v1/cluster/backup/blocks", parameters: []string{"history_id"},
		access: accessBackup, isLongRunning: true, class: workclass.Background, handle: bindHandler(clusterEndpoints.fetchBackupBlocks),
	})
	registerEndpoint(endpoint{
		pattern: "GET /v1/cluster/backup/revocations", parameters: []string{"history_id"},
		access: accessBackup, isLongRunning: true, handle: bindHandler(clusterEndpoints.downloadRevocations),
	})
}

// checkContentBackup fails unless the cluster supports content backups, its history is that of the request, and the caller is
// a backup device. An administrator's other devices read content only through a membership.
func (h clusterEndpoints) checkContentBackup(ctx context.Context, call *call) error {
	current, err := h.newBackupRelay().ReadMap(ctx, call.query.Get("history_id"))
	if err != nil {
		return err
	}
	if err := api.CheckClusterVersion(current.GetClusterVersion(), 4, "a backup with content"); err != nil || call.identity.IsBackup {
		return err
	}
	return api.NewProblem(api.CodeForbidden, "device %q is not a backup device; use a token from \"tessera device create NAME --backup\"", call.identity.DeviceName)
}

func (h clusterEndpoints) fetchBackupBlocks(ctx context.Context, call *call) error {
	refs, err := call.readBlockQuery()
	if err == nil {
		err = files.CheckBatchLimits(len(refs), refs.Size())
	}
	if err == nil {
		err = h.checkContentBackup(ctx, call)
	}
	if err == nil {
		err = h.auditContentBackup(ctx, call)
	}
	if err != nil {
		return err
	}
	// A backup holds its buffers for long, so it does not share them with its user. No user's name has a slash.
	const tenant = "/backup"
	if !h.buffers.Acquire(ctx, tenant, refs.Size(), backupReadTimeout) {
		return api.NewProblem(api.CodeOverloaded, "backups have too many bytes in transfer (gateway.buffer_size); lower --parallel")
	}
	defer h.buffers.Release(tenant, refs.Size())
	ctx, cancel := context.WithTimeout(ctx, backupReadTimeout)
	defer cancel()
	blocks, err := h.files.ReadBlocksForBackup(ctx, refs)
	if err == nil {
		err = h.checkContentBackup(ctx, call) // A block may be unreferenced only because a new history lacks its revision.
	}
	if err != nil {
		return err
	}
	contentLength := len(refs) * block.PackedRefSize
	for _, data := range blocks {
		contentLength += len(data)
	}
	call.writer.Header().Set("Content-Type", api.MediaTypeBlocks)
	call.writer.Header().Set("Content-Length", strconv.Itoa(contentLength))
	call.hasResponded = true
	for index, data := range blocks {
		_, _ = call.writer.Write(block.Ref{Hash: refs[index].Hash, Size: uint32(len(data))}.AppendPacked(nil)) // An error repeats in the next write.
		if _, err := (backupWriter{call}).Write(data); err != nil {
			return err
		}
	}
	return nil
}

func (h clusterEndpoints) auditContentBackup(ctx context.Context, call *call) error {
	auditTimes := &h.maintenance.contentAuditTimes
	if auditTime, isFound := auditTimes.Load(call.identity.DeviceID); isFound && time.Since(auditTime.(time.Time)) < backupAuditInterval {
		return nil
	}
	err := h.recordAudit(ctx, call, "cluster.backup", "cluster", "content")
	if err == nil {
		auditTimes.Store(call.identity.DeviceID, time.Now())
	}
	return err
}

func (h clusterEndpoints) downloadRevocations(ctx context.Context, call *call) error {
	if err := h.checkContentBackup(ctx, call); err != nil {
		return err
	}
	// A backup requests this before it locks its repository, and would otherwise retry each state that it cannot read.
	readableVersion, _ := strconv.ParseUint(cmp.Or(call.request.Header.Get(api.HeaderReadableVersion), "4"), 10, 32)
	if version := h.control.Map().GetClusterVersion(); readableVersion < uint64(version) {
		return api.NewProblem(api.CodeInvalidState, "the cluster is at version %d, and this backup host reads up to version %d; upgrade the host", version, readableVersion)
	}
	grants, isComplete, err := h.revocations.CollectGrants(ctx)
	if err != nil {
		return err
	}
	list := api.BackupRevocations{Revocations: make([]json.RawMessage, len(grants)), IsIncomplete: !isComplete}
	for index, grant := range grants {
		list.Revocations[index], _ = json.Marshal(grant) // Strings and integers always encode.
	}
	return call.writeJSON(http.StatusOK, list)
}

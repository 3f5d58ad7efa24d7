package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"

	"github.com/tessera-drive/tessera/api"
)

const backupPath = "/v1/cluster/backup"

// DownloadBackup passes a new backup of the cluster's metadata to save. It
// requires an administrator. If save fails with anything but an *fs.PathError, it
// is called again with another backup, and must discard what it has written.
func (c *Client) DownloadBackup(ctx context.Context, save func(io.Reader) error) error {
	return c.downloadBackupStream(ctx, request{path: backupPath}, save)
}

// PlanBackup describes a new backup for DownloadBackupGroup. It requires an administrator.
func (c *Client) PlanBackup(ctx context.Context) (api.BackupPlan, error) {
	return callJSON[api.BackupPlan](ctx, c, request{method: http.MethodGet, path: backupPath + "/plan"}, nil)
}

// DownloadBackupGroup is DownloadBackup for one group of a plan. Groups can be downloaded in parallel, and retried separately.
func (c *Client) DownloadBackupGroup(ctx context.Context, historyID string, group int, save func(io.Reader) error) error {
	return c.downloadBackupStream(ctx, request{path: fmt.Sprint(backupPath, "/groups/", group), query: url.Values{"history_id": {historyID}}}, save)
}

func (c *Client) downloadBackupStream(ctx context.Context, call request, save func(io.Reader) error) error {
	call.method, call.accept, call.isLongRunning = http.MethodGet, api.MediaTypeBackup, true
	return c.send(ctx, call, func(response *http.Response) error {
		err := save(response.Body)
		if _, isLocal := errors.AsType[*fs.PathError](err); isLocal {
			return permanentError{err}
		}
		return err
	})
}

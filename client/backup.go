package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

// DownloadBackup passes a new backup of the cluster's metadata to save. It
// requires an administrator. If save fails with anything but an *fs.PathError, it
// is called again with another backup, and must discard what it has written.
func (c *Client) DownloadBackup(ctx context.Context, save func(io.Reader) error) error {
	call := request{method: http.MethodGet, path: "/v1/cluster/backup", accept: api.MediaTypeBackup, isLongRunning: true}
	return c.send(ctx, call, func(response *http.Response) error {
		err := save(response.Body)
		if _, isLocal := errors.AsType[*fs.PathError](err); isLocal {
			return permanentError{err}
		}
		return err
	})
}

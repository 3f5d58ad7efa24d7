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
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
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

// ListBackupRevocations returns the revocations and purges that a restore repeats. It requires a backup device,
// and fails unless the history is historyID and this release can read the cluster's metadata.
func (c *Client) ListBackupRevocations(ctx context.Context, historyID string) (api.BackupRevocations, error) {
	call := request{method: http.MethodGet, path: backupPath + "/revocations", query: url.Values{"history_id": {historyID}}, isLongRunning: true, readsMetadata: true}
	return callJSON[api.BackupRevocations](ctx, c, call, nil)
}

// FetchBackupBlocks calls receive once with the verified bytes of each of refs, in order. They are valid during the call,
// and nil for a collected block that no namespace references. The cluster reads them as background traffic.
// It requires a backup device, and fails unless the history is historyID. The limits are those of FetchBlocks.
func (c *Client) FetchBackupBlocks(ctx context.Context, historyID string, refs block.List, receive func(ref block.Ref, data []byte)) error {
	for len(refs) > 0 {
		call := request{
			method: http.MethodPost, path: backupPath + "/blocks", query: url.Values{"history_id": {historyID}},
			accept: api.MediaTypeBlocks, isLongRunning: true,
		}
		if err := call.setJSONBody(api.BlockQuery{Blocks: refs}); err != nil {
			return err
		}
		err := c.send(ctx, call, func(response *http.Response) error {
			for requestedCount := len(refs); len(refs) > 0; refs = refs[1:] {
				if err := c.readBackupBlock(response.Body, refs[0], receive); err != nil && len(refs) < requestedCount {
					return nil // The next request asks for the remainder.
				} else if err != nil {
					return fmt.Errorf("download block %s: %w", refs[0].Hash, err)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) readBackupBlock(body io.Reader, expected block.Ref, receive func(block.Ref, []byte)) error {
	var header [block.PackedRefSize]byte
	if _, err := io.ReadFull(body, header[:]); err != nil {
		return err
	}
	if actual := block.UnpackRef(header[:]); actual == (block.Ref{Hash: expected.Hash}) {
		receive(expected, nil)
		return nil
	} else if actual != expected {
		return fmt.Errorf("the frame has hash %s and size %d, expected size %d", actual.Hash, actual.Size, expected.Size)
	}
	data := bufferpool.Get(int(expected.Size))
	defer bufferpool.Put(data)
	_, err := io.ReadFull(body, data)
	if err == nil {
		err = c.verifyBlock(block.Block{Ref: expected, Data: data})
	}
	if err == nil {
		receive(expected, data)
	}
	return err
}

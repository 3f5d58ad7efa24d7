package client

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

// RunGC runs one garbage collection cycle, compaction included. It requires an administrator.
func (c *Client) RunGC(ctx context.Context, options api.GCRequest) (api.GCReport, error) {
	return callJSON[api.GCReport](ctx, c, request{method: http.MethodPost, path: "/v1/gc/runs", isLongRunning: true, waitsForJob: true}, options)
}

// ResumeGC ends the suspension of garbage collection that follows a restore or a forced recovery.
// It requires an administrator.
func (c *Client) ResumeGC(ctx context.Context) error {
	_, err := callJSON[struct{}](ctx, c, request{method: http.MethodPost, path: "/v1/gc/resume"}, nil)
	return err
}

// RunFsck checks every referenced block against the disks. It requires an administrator.
func (c *Client) RunFsck(ctx context.Context, options api.FsckRequest) (api.FsckReport, error) {
	return callJSON[api.FsckReport](ctx, c, request{method: http.MethodPost, path: "/v1/fsck", isLongRunning: true, waitsForJob: true}, options)
}

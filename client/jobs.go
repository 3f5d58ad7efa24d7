package client

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

const jobsPath = "/v1/jobs"

// ListJobs returns the running and recently ended GC cycles and checks. It requires an administrator.
func (c *Client) ListJobs(ctx context.Context) ([]api.Job, error) {
	list, err := callJSON[api.JobList](ctx, c, request{method: http.MethodGet, path: jobsPath}, nil)
	return list.Jobs, err
}

// GetJob returns a job, with its report if it has succeeded. It requires an administrator.
func (c *Client) GetJob(ctx context.Context, id string) (api.Job, error) {
	return callJSON[api.Job](ctx, c, request{method: http.MethodGet, path: jobsPath + "/" + id, isLongRunning: true}, nil)
}

// CancelJob stops a job, unless it has ended. It requires an administrator.
func (c *Client) CancelJob(ctx context.Context, id string) error {
	_, err := callJSON[struct{}](ctx, c, request{method: http.MethodDelete, path: jobsPath + "/" + id}, nil)
	return err
}

package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// SupersededPurge selects the versions of the file, or of the files beneath the directory, with FileID or at Path.
// Without both, it selects those of the whole namespace.
type SupersededPurge struct {
	Path   string
	FileID api.FileID
	// OlderThan is the time for which a version must have been superseded, on the cluster's clock.
	OlderThan time.Duration
	// IsDryRun changes nothing, and works while purge.enabled is false.
	IsDryRun bool
}

// PurgeSuperseded irreversibly erases the content of superseded versions, and passes each of them to report. It keeps the
// last version of every file, every version of a file whose last one is unreadable, and what an open conflict or mark needs.
// It requires an administrator, and can be repeated after an error.
func (c *Client) PurgeSuperseded(ctx context.Context, namespace api.NamespaceID, purge SupersededPurge, report func(api.FileInfo)) error {
	if purge.OlderThan < 0 {
		return api.NewProblem(api.CodeInvalidRequest, "OlderThan is %s, expected 0 or more", purge.OlderThan)
	}
	identity, err := c.GetIdentity(ctx)
	if err != nil {
		return err
	}
	execution := api.PurgeSupersededRequest{Before: identity.Time.Add(-purge.OlderThan), IsConfirmed: true}
	parameters := url.Values{"before": {execution.Before.Format(time.RFC3339Nano)}}
	setIfNonempty(parameters, "path", purge.Path)
	setIfNonzero(parameters, "file_id", purge.FileID)
	setIfNonzero(parameters, "limit", api.MaxListLimit)
	for {
		plan, err := callJSON[api.Listing](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/superseded", parameters), nil)
		if err != nil {
			return err
		}
		// A page token of another history may name another directory.
		if err := api.CheckHistoryID(execution.HistoryID, plan.HistoryID); err != nil {
			return err
		}
		execution.HistoryID = plan.HistoryID
		for files := range slices.Chunk(plan.Files, api.MaxVersionsPerPurge) {
			if !purge.IsDryRun {
				files, err = c.purgeVersions(ctx, namespace, execution, files)
			}
			for _, file := range files {
				report(file)
			}
			if err != nil {
				return err
			}
		}
		if plan.NextPageToken == "" {
			return nil
		}
		parameters.Set("page_token", plan.NextPageToken)
	}
}

// purgeVersions returns the files that are known to be purged, also with an error.
func (c *Client) purgeVersions(ctx context.Context, namespace api.NamespaceID, execution api.PurgeSupersededRequest, files []api.FileInfo) (purged []api.FileInfo, err error) {
	fileByVersion := map[api.Version]api.FileInfo{}
	for _, file := range files {
		version := api.Version{FileID: file.FileID, Revision: file.Revision}
		fileByVersion[version], execution.Versions = file, append(execution.Versions, version)
	}
	for hasMore := true; hasMore; {
		call := newNamespaceRequest(http.MethodPost, namespace, "/superseded/purge", nil)
		// The gateway verifies the last version of each file, whose size is estimated by that of an earlier one.
		for _, file := range files {
			call.verificationTime += time.Duration(file.Size/minVerificationRate) * time.Second
		}
		call.isLongRunning = true
		result, err := callJSON[api.PurgeSupersededResult](ctx, c, call, execution)
		if err != nil {
			return purged, err
		}
		for _, version := range result.Purged {
			purged = append(purged, fileByVersion[version])
		}
		hasMore = result.HasMore
	}
	return purged, nil
}

package webdav

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// rclone deletes the destination of a failed upload, which it takes for a partial file. A failed PUT stores nothing,
// so that would delete the device's own earlier version. The shard records the failure, because the DELETE may reach another gateway.

const (
	failedUploadClusterVersion = 5
	// failedUploadLifetime is how long a failure protects the earlier version.
	failedUploadLifetime = time.Minute
	failedUploadTimeout  = 5 * time.Second
)

// recordFailedUpload also runs after the client has disconnected. It ignores its own failure, because the client gets uploadError.
// An empty file stays deletable: file managers create one before an upload.
func (r *Request) recordFailedUpload(ctx context.Context, uploadError error) {
	if r.Shards.GetClusterVersion() < failedUploadClusterVersion || api.GetCode(uploadError) == api.CodeConflict {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), failedUploadTimeout)
	defer cancel()
	target, err := r.Shards.DescribePath(ctx, r.Caller.Scope, r.path)
	if err == nil && target.IsSeen && target.File.Path == r.path && target.File.Size > 0 {
		_ = r.Shards.UpdateWebDAVState(ctx, r.Caller.Scope, &shard.WebDAVCommand{FileId: uint64(target.File.FileID), FailedUploadRevision: uint64(target.File.Revision)})
	}
}

// checkFailedUpload refuses the deletion of a revision that an upload has just failed to replace.
func (r *Request) checkFailedUpload(target *resource) error {
	isRecent := r.Time.Sub(time.Unix(0, target.State.FailedUploadUnixNano)) < failedUploadLifetime
	if !isRecent || api.Seq(target.State.FailedUploadRevision) != target.File.Revision || r.hasCurrentETag(target) {
		return nil
	}
	return api.NewProblem(api.CodeForbidden, "the failed upload stored nothing, and %q is the complete earlier version; it can be deleted %d seconds after that failure",
		target.path, int(failedUploadLifetime.Seconds()))
}

package webdav

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// rclone deletes the destination of a failed upload, which it takes for a partial file. A failed PUT stores nothing,
// so that would delete the device's own earlier version. The shard records the failure, because the DELETE may reach another gateway.
// A gateway that stops can record nothing, so an upload that lasts is recorded as failed in advance. Its commit makes that record obsolete.

const (
	failedUploadClusterVersion = 5
	// failedUploadLifetime is how long a failure protects the earlier version.
	failedUploadLifetime = time.Minute
	failedUploadTimeout  = 5 * time.Second
	// An upload is first recorded after advanceRecordDelay, so that a small one costs no command, and then every advanceRecordInterval.
	advanceRecordDelay    = 100 * time.Millisecond
	advanceRecordInterval = 10 * time.Second
)

// uncheckedCredential replaces the shard.CredentialChecker of a request, which also refuses the commands of a client that has disconnected.
type uncheckedCredential struct{}

func (uncheckedCredential) CheckCredential(context.Context) error { return nil }

// isProtectable is false for an empty file, which stays deletable: file managers create one before an upload.
func (r *Request) isProtectable(target shard.PathDescription) bool {
	return r.Shards.GetClusterVersion() >= failedUploadClusterVersion && target.File != nil && target.IsSeen && target.File.Path == r.path && target.File.Size > 0
}

// protectRevision ignores its own failure, which must not fail an upload or hide its error.
func (r *Request) protectRevision(ctx context.Context, file api.FileInfo) {
	command := &shard.WebDAVCommand{FileId: uint64(file.FileID), FailedUploadRevision: uint64(file.Revision)}
	_ = r.Shards.UpdateWebDAVState(shard.WithCredentialChecker(ctx, uncheckedCredential{}), r.Caller.Scope, command)
}

// startAdvanceRecords protects the revision of target until stop is called, and for failedUploadLifetime after the last record.
func (r *Request) startAdvanceRecords(ctx context.Context, target *resource) (stop func()) {
	if !r.isProtectable(target.PathDescription) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var recorder sync.WaitGroup
	file := *target.File
	recorder.Go(func() {
		for delay := advanceRecordDelay; wait.Sleep(ctx, delay) == nil; delay = advanceRecordInterval {
			r.protectRevision(ctx, file)
		}
	})
	return func() {
		cancel()
		recorder.Wait()
	}
}

// recordFailedUpload also runs after the client has disconnected.
func (r *Request) recordFailedUpload(ctx context.Context, uploadError error) {
	if r.Shards.GetClusterVersion() < failedUploadClusterVersion || api.GetCode(uploadError) == api.CodeConflict {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), failedUploadTimeout)
	defer cancel()
	if target, err := r.Shards.DescribePath(ctx, r.Caller.Scope, r.path); err == nil && r.isProtectable(target) {
		r.protectRevision(ctx, *target.File)
	}
}

// checkFailedUpload refuses the deletion of a revision that an upload has just failed to replace.
func (r *Request) checkFailedUpload(target *resource) error {
	isRecent := r.Time.Sub(time.Unix(0, target.State.FailedUploadUnixNano)) < failedUploadLifetime
	if !isRecent || api.Seq(target.State.FailedUploadRevision) != target.File.Revision || r.hasCurrentETag(target) {
		return nil
	}
	return api.NewProblem(api.CodeForbidden, "an upload has failed or is unfinished, and %q is the complete earlier version; it can be deleted %d seconds after a failure",
		target.path, int(failedUploadLifetime.Seconds()))
}

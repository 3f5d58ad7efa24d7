package webdav

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// A device has seen a revision if it wrote it, or if the request has its entity tag. New content that would replace any other
// revision goes to a conflict copy (destination.go), and its deletion is refused (deletion.go). Any entry can be moved.

// fileSystemAgent starts the User-Agent of davfs2. It sends the entity tag from its latest listing with the bytes of
// any application, which may have read an earlier revision. Its tags are therefore only preconditions.
const fileSystemAgent = "davfs2/"

func (r *Request) isFromFileSystem() bool {
	return strings.HasPrefix(r.HTTP.UserAgent(), fileSystemAgent)
}

// ignoresIfMatch is true for a save of davfs2 that goes to a conflict copy. Its tag may be that copy's, or outdated. davfs2
// uploads after the application has closed the file, so a refusal would leave the save in lost+found without an error.
func (r *Request) ignoresIfMatch(target *resource) bool {
	return r.HTTP.Method == http.MethodPut && r.isFromFileSystem() && target.File != nil && !target.IsSeen
}

// hasCurrentETag reports whether the request names the current revision of target, and so has seen it.
func (r *Request) hasCurrentETag(target *resource) bool {
	etag := r.formatETag(target.File)
	return etag != "" && !r.isFromFileSystem() && (slices.Contains(r.listHeaderTags("If-Match"), etag) || r.isSubmitted(condition{etag: etag}))
}

// hasSeen is false for a large directory, which only findUnseenFile examines.
func (r *Request) hasSeen(target *resource) bool { return target.IsSeen || r.hasCurrentETag(target) }

var errUnseenFileFound = errors.New("the listing has an unseen file")

// findUnseenFile returns a file or symlink at or beneath target that the device has not seen, or nil.
// isExempt may be nil. It is called for the entries beneath target, parents first, and excludes those that it accepts.
func (r *Request) findUnseenFile(ctx context.Context, target *resource, isExempt func(api.FileInfo) bool) (*api.FileInfo, error) {
	if target.File == nil || r.hasSeen(target) {
		return nil, nil
	}
	if !target.isDirectory() {
		return target.File, nil
	}
	var unseen []api.FileInfo
	err := r.visitPages(ctx, target, r.Shards.ListSubtree, operationsPerPage, func(page []api.FileInfo) (err error) {
		var candidates []api.FileInfo
		for _, file := range page {
			if (isExempt == nil || !isExempt(file)) && file.Kind != api.KindDirectory {
				candidates = append(candidates, file)
			}
		}
		if unseen, err = r.Shards.SelectUnseenFiles(ctx, r.Caller.Scope, candidates); err == nil && len(unseen) > 0 {
			return errUnseenFileFound
		}
		return err
	})
	if errors.Is(err, errUnseenFileFound) {
		return &unseen[0], nil
	}
	return nil, err
}

// recordSeenRevision precedes the removal of target from its path, so that the file stays seen after a move, and its successor gets no mark.
func (r *Request) recordSeenRevision(ctx context.Context, target *resource) error {
	if target.IsSeen || !r.hasCurrentETag(target) {
		return nil
	}
	return r.updateState(ctx, target.File.FileID, &shard.WebDAVCommand{SeenRevision: uint64(target.File.Revision)})
}

package webdav

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

// headerModifiedTime has the mtime of an upload in Unix seconds. rclone and the clients of ownCloud and Nextcloud send it.
const headerModifiedTime = "X-OC-Mtime"

// headerExpectedLength has the length of a file that Finder sends in chunks.
const headerExpectedLength = "X-Expected-Entity-Length"

// upload is a PUT. It chooses its destination after the body is stored, so that a concurrent save costs no second transfer.
type upload struct {
	*Request
	// target is nil once it has served one attempt to commit.
	target      *resource
	hasReadBody bool
	// hasConflicted is set after the first attempt to commit. Only a later one looks for the logs of a database.
	hasConflicted bool
	// missingBytes is the value of headerExpectedLength, or 0, less the bytes that were read.
	missingBytes int64
	destination  destination
	// file is the resulting revision at the destination.
	file api.FileInfo
}

func (u *upload) Read(buffer []byte) (int, error) {
	u.hasReadBody = true
	count, err := u.Exchange.Read(buffer)
	if u.missingBytes -= int64(count); errors.Is(err, io.EOF) && u.missingBytes > 0 {
		err = newShortBodyProblem(u.missingBytes)
	}
	return count, err
}

func newShortBodyProblem(missingBytes int64) error {
	return api.NewProblem(api.CodeInvalidRequest, "the request body is %d bytes shorter than %s", missingBytes, headerExpectedLength)
}

func (r *Request) putFile(ctx context.Context) error {
	var attributes api.Attributes
	if text := r.HTTP.Header.Get(headerModifiedTime); text != "" {
		seconds, err := strconv.ParseFloat(text, 64)
		if err != nil || !(-1e11 < seconds && seconds < 1e12) {
			return api.NewProblem(api.CodeInvalidRequest, "%s is %.50q, expected seconds since 1970", headerModifiedTime, text)
		}
		attributes.ModifiedTime = time.Unix(int64(seconds), 0)
		r.Writer.Header().Set(headerModifiedTime, "accepted")
	}
	expectedLength, err := strconv.ParseUint(cmp.Or(r.HTTP.Header.Get(headerExpectedLength), "0"), 10, 63)
	if err != nil {
		return api.NewProblem(api.CodeInvalidRequest, "%s is %.50q, expected a number of bytes", headerExpectedLength, r.HTTP.Header.Get(headerExpectedLength))
	}
	if length := r.HTTP.ContentLength; 0 <= length && length < int64(expectedLength) {
		return newShortBodyProblem(int64(expectedLength) - length)
	}
	u := &upload{Request: r, missingBytes: int64(expectedLength)}
	if err := retryStale(func() error { return u.storeBody(ctx, attributes) }); err != nil {
		r.recordFailedUpload(ctx, err)
		return err
	}
	// The tag of a conflict copy keeps a client from asking for that of the original, and caching its own bytes under it.
	r.Writer.Header()["ETag"] = []string{r.formatETag(&u.file)}
	return r.writeOutcome(u.destination, u.destination.File != nil)
}

func (u *upload) describeTarget(ctx context.Context) (err error) {
	if u.target, err = u.describeCreatable(ctx, u.path, true); err != nil {
		return err
	}
	if u.target.isDirectory() {
		return u.refuseMethod("%q is a directory", u.path)
	}
	if err := u.checkConditions(ctx, u.target); err != nil {
		return err
	}
	if err := u.checkLeases(u.target, u.target.File == nil); err != nil {
		return err
	}
	return u.checkDocument(ctx, u.target)
}

// storeBody gives a staleError only while the body is unread.
func (u *upload) storeBody(ctx context.Context, attributes api.Attributes) error {
	if err := u.describeTarget(ctx); err != nil {
		return err
	}
	defer u.startAdvanceRecords(ctx, u.target)()
	caller := u.Caller
	caller.CommitContent = func(content api.Operation, commit files.CommitFunc) (result api.CommitResult, err error) {
		content = api.Operation{Op: api.OpPut, Blocks: content.Blocks, Pages: content.Pages, Attributes: attributes}
		err = retryStale(func() error { return u.commitContent(ctx, content, commit) })
		return api.CommitResult{Files: []api.FileResult{{FileID: u.file.FileID, Revision: u.file.Revision}}}, err
	}
	// A long upload previews this operation, which checks the role and the mtime before any block is stored.
	previewed := destination{resource: u.target}.addressOperation(api.Operation{Op: api.OpPut, Attributes: attributes})
	_, err := u.Files.PutFile(ctx, caller, previewed, files.Body{Reader: u, Length: u.HTTP.ContentLength})
	if !u.hasReadBody && u.target != nil {
		_, err = markStale(api.CommitResult{}, err)
	}
	return err
}

func (u *upload) commitContent(ctx context.Context, content api.Operation, commit files.CommitFunc) (err error) {
	defer func() { u.target, u.hasConflicted = nil, true }()
	if u.target == nil {
		if err := u.describeTarget(ctx); err != nil {
			return err
		}
	}
	// A device that sends the current bytes has seen them.
	u.target.IsSeen = u.target.IsSeen || hasContent(u.target.File, content)
	if u.destination, err = u.selectDestination(ctx, u.target, true); err != nil {
		return err
	}
	var preservation []api.Operation
	if u.hasConflicted && u.destination.conflictOf == 0 && u.target.File != nil && !hasContent(u.target.File, content) {
		if preservation, err = u.planLogPreservation(ctx, u.target); err != nil {
			return err
		}
	}
	if err := u.Exchange.ConfirmClientIsWaiting(ctx); err != nil { // See commitOperations.
		return err
	}
	content.IsExecutable = u.target.File != nil && u.target.File.IsExecutable
	result, err := markStale(commit(u.destination.addressOperation(content), preservation...))
	if err != nil {
		return err
	}
	u.file = api.FileInfo{FileState: api.FileState{FileID: result.Files[0].FileID, Kind: api.KindFile}, Revision: result.Files[0].Revision}
	return nil
}

// hasContent reports whether file, which may be nil, has the blocks of put.
func hasContent(file *api.FileInfo, put api.Operation) bool {
	if file == nil || file.Kind != api.KindFile {
		return false
	}
	if len(put.Pages) > 0 {
		return file.ContentID == block.ComputeContentID(put.Pages)
	}
	refs := make(block.List, len(put.Blocks))
	for index, claim := range put.Blocks {
		refs[index] = claim.Ref
	}
	return file.ContentID == refs.ContentID()
}

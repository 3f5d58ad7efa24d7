package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/files/{path...}", parameters: []string{"revision", "preview"}, handle: bindHandler(fileEndpoints.getFile)})
}

func (h fileEndpoints) getFile(ctx context.Context, call *call) error {
	path, err := call.getFilePath()
	if err != nil {
		return err
	}
	revision, err := call.getUintParameter("revision")
	if err != nil {
		return err
	}
	return h.serveFile(ctx, call, shard.Selector{Path: path, Seq: api.Seq(revision)}, false)
}

// serveFile answers a GET or HEAD with a file of call.scope, honouring conditions and Range.
// isSharedPath tells that the URL names a path within a share link, where another file may have been before.
func (h *Handler) serveFile(ctx context.Context, call *call, selector shard.Selector, isSharedPath bool) error {
	file, content, err := h.shards.OpenFile(ctx, call.scope, selector)
	if err != nil {
		return err
	}
	if file.Kind != api.KindFile {
		return api.NewProblem(api.CodeNotFound, "%q is a %s, not a file", file.Path, file.Kind)
	}
	if err := call.setPreviewType(file.Path); err != nil {
		return err
	}
	opened := shard.Selector{FileID: file.FileID, Seq: file.Revision}
	file.Revision = cmp.Or(content.PathRevision, file.Revision)
	etag, conditions := cmp.Or(call.etag, formatETag(file.Revision)), call.request.Header
	ifMatch, ifNoneMatch := getETagLists(conditions)
	if len(conditions.Values("If-Match")) > 0 && !containsETag(ifMatch, etag) {
		// The detail omits the directories, which the holder of a share link must not learn.
		problem := api.NewProblem(api.CodeConflict, "%q has revision %d, but If-Match is %s", path.Base(file.Path), file.Revision, ifMatch)
		problem.CurrentRevision = &file.Revision
		return problem
	}
	ifRange := conditions.Get("If-Range")
	isCached, canResume := containsETag(strings.ReplaceAll(ifNoneMatch, "W/", ""), etag), ifRange == "" || ifRange == etag
	if (isCached || ifRange == etag || ifMatch != "") && isSharedPath && h.isETagAmbiguous(ctx, call.scope, file) {
		isCached, canResume = false, false
	}
	if isCached {
		setFileHeaders(call.writer.Header(), etag)
		call.writer.WriteHeader(http.StatusNotModified)
		return nil
	}
	response := fileResponse{call: call, etag: etag, fileSize: file.Size, selected: byteRange{0, file.Size}}
	if call.request.Method == http.MethodGet && canResume {
		if response.selected, response.isPartial, err = parseRange(conditions.Get("Range"), file.Size); err != nil {
			call.writer.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", file.Size))
			return err
		}
	}
	if call.request.Method == http.MethodHead || file.Size == 0 {
		response.writeHeader()
		return nil
	}
	if ctx, err = call.classifyMemberDownload(ctx, response.selected.end-response.selected.start); err != nil {
		return err
	}
	checkAccess := func(ctx context.Context) error { return h.checkContentAccess(ctx, call, opened) }
	return call.streamBlocks(ctx, checkAccess, response.writeBlock, func(sink files.Sink) error {
		return h.files.SendRange(ctx, call.newFileRequest(), content, response.selected.start, response.selected.end, sink)
	})
}

// isETagAmbiguous reports whether another file may have been served at the path of file with the same
// revision. That takes two files with one name in one commit, and a later directory move. It is true
// after a failed read, because the whole file is always a correct response.
func (h *Handler) isETagAmbiguous(ctx context.Context, scope shard.Scope, file api.FileInfo) bool {
	for parentID := file.ParentID; parentID != api.RootID; {
		parent, err := h.shards.StatFile(ctx, scope, shard.Selector{FileID: parentID})
		if err != nil || parent.Revision > file.Revision {
			return !h.isNameUniqueInCommit(ctx, scope, file)
		}
		parentID = parent.ParentID
	}
	return false
}

// isNameUniqueInCommit is false if the journal entry of the file's revision cannot be read.
func (h *Handler) isNameUniqueInCommit(ctx context.Context, scope shard.Scope, file api.FileInfo) bool {
	page, err := h.shards.ReadJournal(ctx, scope, file.Revision-1, 1, 0)
	if err != nil || len(page.Entries) == 0 {
		return false
	}
	entry, err := wire.DecodeEntry(page.Entries[0])
	name := api.FoldName(path.Base(file.Path))
	return err == nil && !slices.ContainsFunc(entry.Changes, func(change api.Change) bool {
		return change.FileID != file.FileID && api.FoldName(path.Base(change.Path)) == name
	})
}

// fileResponse writes a range of a file. The header waits for the first block, so
// that a failure to read that block is reported as a problem.
type fileResponse struct {
	call      *call
	etag      string
	fileSize  int64
	selected  byteRange
	isPartial bool
}

func (r *fileResponse) writeBlock(_ block.Ref, data []byte) error {
	if !r.call.hasResponded {
		r.writeHeader()
	}
	return r.call.writeContent(data)
}

func (r *fileResponse) writeHeader() {
	header, status := r.call.writer.Header(), http.StatusOK
	setFileHeaders(header, r.etag)
	header.Set("Content-Length", strconv.FormatInt(r.selected.end-r.selected.start, 10))
	if r.isPartial {
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", r.selected.start, r.selected.end-1, r.fileSize))
		status = http.StatusPartialContent
	}
	r.call.hasResponded = true
	r.call.writer.WriteHeader(status)
}

// setFileHeaders also keeps a browser from running uploaded HTML or SVG.
func setFileHeaders(header http.Header, etag string) {
	header["ETag"] = []string{etag} // Set would spell the name "Etag".
	header.Set("Accept-Ranges", "bytes")
	header["Cache-Control"] = cacheNoStore // Revisions repeat after a change of the history ID.
	header.Set("Content-Type", cmp.Or(header.Get("Content-Type"), "application/octet-stream"))
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Security-Policy", "sandbox; default-src 'none'")
}

package gateway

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
	"github.com/tessera-drive/tessera/internal/shard"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/files/{path...}", handle: (*Gateway).getFile})
}

func (g *Gateway) getFile(ctx context.Context, call *call) error {
	path, err := call.getFilePath()
	if err != nil {
		return err
	}
	revision, err := call.getUintParameter("revision")
	if err != nil {
		return err
	}
	return g.serveFile(ctx, call, shard.Selector{Path: path, Seq: api.Seq(revision)}, false)
}

// serveFile answers a GET or HEAD with a file of call.scope, honouring conditions and Range.
// isSharedPath tells that the URL names a path within a share link, where another file may have been before.
func (g *Gateway) serveFile(ctx context.Context, call *call, selector shard.Selector, isSharedPath bool) error {
	file, content, err := g.shards.OpenFile(ctx, call.scope, selector)
	if err != nil {
		return err
	}
	if file.Kind != api.KindFile {
		return api.NewProblem(api.CodeNotFound, "%q is a %s, not a file", file.Path, file.Kind)
	}
	call.setPreviewType(file.Path)
	opened := shard.Selector{FileID: file.FileID, Seq: file.Revision}
	file.Revision = cmp.Or(content.PathRevision, file.Revision)
	etag, conditions := formatETag(file.Revision), call.request.Header
	ifMatch, ifNoneMatch := getETagLists(conditions)
	if ifMatch != "" && !containsETag(ifMatch, etag) {
		// The detail omits the directories, which the holder of a share link must not learn.
		problem := api.NewProblem(api.CodeConflict, "%q has revision %d, but If-Match is %s", path.Base(file.Path), file.Revision, ifMatch)
		problem.CurrentRevision = &file.Revision
		return problem
	}
	ifRange := conditions.Get("If-Range")
	isCached, canResume := containsETag(strings.ReplaceAll(ifNoneMatch, "W/", ""), etag), ifRange == "" || ifRange == etag
	if (isCached || ifRange == etag || ifMatch != "") && isSharedPath && g.isETagAmbiguous(ctx, call.scope, file) {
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
	return g.sendContent(ctx, &response, opened, content)
}

// isETagAmbiguous reports whether another file may have been served at the path of file with the same
// revision. That takes two files with one name in one commit, and a later directory move. It is true
// after a failed read, because the whole file is always a correct response.
func (g *Gateway) isETagAmbiguous(ctx context.Context, scope shard.Scope, file api.FileInfo) bool {
	for parentID := file.ParentID; parentID != api.RootID; {
		parent, err := g.shards.StatFile(ctx, scope, shard.Selector{FileID: parentID})
		if err != nil || parent.Revision > file.Revision {
			return !g.isNameUniqueInCommit(ctx, scope, file)
		}
		parentID = parent.ParentID
	}
	return false
}

// isNameUniqueInCommit is false if the journal entry of the file's revision cannot be read.
func (g *Gateway) isNameUniqueInCommit(ctx context.Context, scope shard.Scope, file api.FileInfo) bool {
	page, err := g.shards.ReadJournal(ctx, scope, file.Revision-1, 1, 0)
	if err != nil || len(page.Entries) == 0 {
		return false
	}
	entry, err := wire.DecodeEntry(page.Entries[0])
	name := api.FoldName(path.Base(file.Path))
	return err == nil && !slices.ContainsFunc(entry.Changes, func(change api.Change) bool {
		return change.FileID != file.FileID && api.FoldName(path.Base(change.Path)) == name
	})
}

func (g *Gateway) sendContent(ctx context.Context, response *fileResponse, opened shard.Selector, content shard.Content) error {
	checkAccess := func(ctx context.Context) error { return g.checkFileAccess(ctx, response.call, opened) }
	sender := g.newBlockSender(ctx, response.call, checkAccess, response.writeBlock)
	defer sender.close()
	if err := response.queueSelectedBlocks(sender, content.Blocks, 0); err != nil {
		return err
	}
	var offset int64
	for _, page := range content.Pages {
		if response.isSelected(offset, page.Size) {
			refs, err := g.readContentPage(ctx, response.call.scope, page.Hash)
			if err != nil {
				return err
			}
			if err := response.queueSelectedBlocks(sender, refs, offset); err != nil {
				return err
			}
		}
		offset += page.Size
	}
	return sender.sendRemaining()
}

// readContentPage reads a page of a committed revision, which only a purge removes.
func (g *Gateway) readContentPage(ctx context.Context, scope shard.Scope, page block.Hash) (block.List, error) {
	refs, err := g.shards.ReadPage(ctx, scope, page)
	if api.GetCode(err) == api.CodeMissingBlocks {
		return nil, api.NewProblem(api.CodePurged, "the file was purged during the request")
	}
	return refs, err
}

// fileResponse writes a range of a file. The header waits for the first block, so
// that a failure to read that block is reported as a problem.
type fileResponse struct {
	call      *call
	etag      string
	fileSize  int64
	selected  byteRange
	isPartial bool
	// offset is the position in the file of the next block to write.
	offset int64
}

func (r *fileResponse) isSelected(offset, size int64) bool {
	return offset < r.selected.end && offset+size > r.selected.start
}

func (r *fileResponse) queueSelectedBlocks(sender *blockSender, refs block.List, offset int64) error {
	for _, ref := range refs {
		if offset <= r.selected.start {
			r.offset = offset
		}
		if r.isSelected(offset, int64(ref.Size)) {
			if err := sender.addBlock(ref); err != nil {
				return err
			}
		}
		offset += int64(ref.Size)
	}
	return nil
}

func (r *fileResponse) writeBlock(ref block.Ref, data []byte) error {
	if !r.call.hasResponded {
		r.writeHeader()
	}
	_, err := r.call.writer.Write(data[max(r.selected.start-r.offset, 0):min(r.selected.end-r.offset, int64(ref.Size))])
	r.offset += int64(ref.Size)
	return err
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

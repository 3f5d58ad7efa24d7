package httpapi

import (
	"bufio"
	"cmp"
	"context"
	"math"
	"mime"
	"net/http"
	"path"
	"strconv"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/gateway/archive"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/archive", parameters: []string{"path", "file_id", "seq", "children"}, handle: bindHandler(fileEndpoints.getArchive), class: workclass.Bulk})
	registerSharedRead("/archive", linkEndpoints.getSharedArchive, "path", "file_id")
}

// archiveRequest is the download of a directory as of seq.
type archiveRequest struct {
	*call
	// shared is nil unless the caller is the visitor of a link.
	shared *sharedCall
	root   api.FileInfo
	// children is nil unless only some children of root are selected.
	children fileIDRanges
	// name is the file name of the archive, without its extension.
	name string
	// seq is 0 if the namespace has no commit. headSeq was the end of the journal before the listing.
	seq, headSeq api.Seq

	entries []archive.Entry
	// entryBytes is reserved in the buffer budget for entries.
	entryBytes int64
}

func (h fileEndpoints) getArchive(ctx context.Context, call *call) error {
	parsed, err := parseReadCall(call)
	if err != nil {
		return err
	}
	namespace, err := h.shards.GetNamespace(ctx, call.scope)
	if err != nil {
		return err
	}
	selector := parsed.selector
	selector.Seq = cmp.Or(selector.Seq, namespace.Seq)
	root, err := h.shards.StatFile(ctx, call.scope, selector)
	if err != nil {
		return err
	}
	request := archiveRequest{call: call, root: root, name: path.Base(cmp.Or(root.Path, namespace.Name)), seq: selector.Seq, headSeq: namespace.Seq}
	if call.query.Has("children") {
		if request.children, err = parseFileIDRanges(call.query.Get("children")); err != nil {
			return err
		}
	}
	return request.serve(ctx)
}

func (linkEndpoints) getSharedArchive(ctx context.Context, call *sharedCall) error {
	ctx, err := call.classifyDownload(ctx, math.MaxInt64)
	if err != nil {
		return err
	}
	name := cmp.Or(convertSharedFile(call.file).Name, call.linkName)
	request := archiveRequest{call: call.call, shared: call, root: call.file, name: name, seq: call.seq, headSeq: call.seq}
	return request.serve(ctx)
}

// serve lists the whole tree before it responds. Content-Length then shows a truncation to every client and proxy.
func (r *archiveRequest) serve(ctx context.Context) error {
	if r.root.Kind != api.KindDirectory {
		return api.NewProblem(api.CodeInvalidRequest, "%q is a %s, expected a directory", r.name, r.root.Kind)
	}
	if err := r.requireHistory(r.handler.control.Map().HistoryID); err != nil {
		return err
	}
	defer r.releaseEntries()
	if err := r.listEntries(ctx); err != nil {
		return err
	}
	size, err := archive.MeasureSize(r.entries)
	if err != nil {
		return err
	}
	response := &archiveResponse{call: r.call, fileName: r.name + ".zip", size: size}
	if r.request.Method == http.MethodHead {
		response.writeHeader()
		return nil
	}
	access := newArchiveAccess(r)
	buffered := bufio.NewWriterSize(response, progressChunkSize)
	writer := archive.NewWriter(buffered, r.entries, func(index int) error { return access.beginEntry(ctx, index) })
	writeBlock := func(_ block.Ref, data []byte) error {
		_, err := writer.Write(data)
		return err
	}
	return r.streamBlocks(ctx, access.checkAccess, writeBlock, func(sink files.Sink) error {
		if err := r.sendContents(ctx, sink); err != nil {
			return err
		}
		r.download.isWriting.Store(true)
		if err := writer.Close(); err != nil {
			return err
		}
		return buffered.Flush()
	})
}

// sendContents writes the blocks of all files to sink. Read-ahead spans the files whose block lists were in the listing.
func (r *archiveRequest) sendContents(ctx context.Context, sink files.Sink) error {
	var pending block.List
	for index := range r.entries {
		entry := &r.entries[index]
		if entry.Blocks.Size() == entry.Size {
			pending = append(pending, entry.Blocks...)
			continue
		}
		if err := r.handler.files.SendBlocks(ctx, r.newFileRequest(), pending, sink); err != nil {
			return err
		}
		pending = pending[:0]
		_, content, err := r.handler.shards.OpenFile(ctx, r.scope, shard.Selector{FileID: entry.FileID, Seq: entry.Revision})
		if err != nil {
			return err
		}
		if err := r.handler.files.SendRange(ctx, r.newFileRequest(), content, 0, entry.Size, sink); err != nil {
			return err
		}
	}
	return r.handler.files.SendBlocks(ctx, r.newFileRequest(), pending, sink)
}

// archiveResponse delays the header until the first bytes, so that an earlier failure is reported as a problem.
type archiveResponse struct {
	call     *call
	fileName string
	size     int64
}

func (r *archiveResponse) Write(data []byte) (int, error) {
	if !r.call.hasResponded {
		r.writeHeader()
	}
	if err := r.call.writeContent(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (r *archiveResponse) writeHeader() {
	header, length := r.call.writer.Header(), strconv.FormatInt(r.size, 10)
	header.Set("Content-Type", api.MediaTypeZIP)
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": r.fileName}))
	header.Set("Content-Length", length)
	header.Set(api.HeaderBodyLength, length)
	header.Set("X-Content-Type-Options", "nosniff")
	header["Cache-Control"] = cacheNoStore
	r.call.hasResponded = true
	r.call.writer.WriteHeader(http.StatusOK)
}

package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/gateway/thumbnail"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func init() {
	registerEndpoint(endpoint{
		pattern: "GET " + namespacePath + "/thumbnail", parameters: []string{"path", "file_id", "revision", "size"}, class: workclass.Bulk,
		handle: bindHandler(fileEndpoints.getThumbnail),
	})
}

// getThumbnail asks the shard before it uses any cache, its own or the client's, so purges and revocations hold for both.
func (h fileEndpoints) getThumbnail(ctx context.Context, call *call) error {
	parsed, err := parseReadCall(call)
	if err != nil {
		return err
	}
	requestedSize, err := call.getUintParameter("size")
	if err != nil {
		return err
	}
	size, err := thumbnail.RoundSize(requestedSize)
	if err != nil {
		return err
	}
	file, content, err := h.shards.OpenFile(ctx, call.scope, parsed.selector)
	if err != nil {
		return err
	}
	if file.Kind != api.KindFile {
		return api.NewProblem(api.CodeNotFound, "%q is a %s, not a file", file.Path, file.Kind)
	}
	header, etag := call.writer.Header(), fmt.Sprintf(`"%s-%d"`, content.ID, size)
	if _, ifNoneMatch := getETagLists(call.request.Header); containsETag(strings.ReplaceAll(ifNoneMatch, "W/", ""), etag) {
		setThumbnailHeaders(header, etag)
		call.writer.WriteHeader(http.StatusNotModified)
		return nil
	}
	image, err := h.renderThumbnail(ctx, call, file, content, size)
	if err != nil {
		return err
	}
	setThumbnailHeaders(header, etag)
	header.Set("Content-Type", image.MediaType)
	header.Set("Content-Length", strconv.Itoa(len(image.Data)))
	header.Set(api.HeaderBodyLength, strconv.Itoa(len(image.Data)))
	_, _ = call.writer.Write(image.Data) // A client that is gone needs no answer.
	return nil
}

func (h fileEndpoints) renderThumbnail(ctx context.Context, call *call, file api.FileInfo, content shard.Content, size int) (thumbnail.Image, error) {
	// The service bounds its own concurrency. Its queue must not hold the credit of other bulk requests.
	call.slot.Release()
	call.slot = admission.Credit{}
	checkAccess := func(ctx context.Context) error {
		return h.checkContentAccess(ctx, call, shard.Selector{FileID: file.FileID, Seq: file.Revision})
	}
	access := call.startDownloadAccess(ctx, checkAccess)
	defer access.stop()
	image, err := h.thumbnails.GetImage(ctx, thumbnail.Request{
		Key: thumbnail.Key{Namespace: call.scope.Namespace, ContentID: content.ID, Size: size}, User: call.identity.User, SourceBytes: file.Size,
		ReadRange: func(ctx context.Context, start, end int64, output io.Writer) error {
			call.watchdog.RecordProgress()
			return h.files.SendRange(ctx, call.newFileRequest(), content, start, end, files.Sink{CheckAccess: checkAccess, Write: func(_ block.Ref, data []byte) error {
				_, err := output.Write(data)
				return err
			}})
		},
	})
	if accessError := access.requireAccess(); accessError != nil {
		return thumbnail.Image{}, accessError
	}
	return image, err
}

func setThumbnailHeaders(header http.Header, etag string) {
	header["ETag"] = []string{etag} // Set would spell the name "Etag".
	header.Set("Cache-Control", "private, no-cache")
	header.Set("X-Content-Type-Options", "nosniff")
}

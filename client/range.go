package client

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"github.com/tessera-drive/tessera/api"
)

// ReadRange fills buffer, which must not be empty, from offset in file, a result of Stat or a listing.
// It takes one request and transfers no other bytes, so only the gateway verifies them.
func (c *Client) ReadRange(ctx context.Context, namespace api.NamespaceID, file api.FileInfo, buffer []byte, offset int64) error {
	query := Query{FileID: file.FileID, Seq: file.Revision}.encode("revision")
	query.Set("content_id", file.ContentID.String())
	query.Set("start", strconv.FormatInt(offset, 10))
	query.Set("end", strconv.FormatInt(offset+int64(len(buffer)), 10))
	call := newNamespaceRequest(http.MethodGet, namespace, "/range", query)
	call.accept, call.responseSize = mediaTypeBytes, int64(len(buffer))
	return c.send(ctx, call, func(response *http.Response) error {
		if _, err := io.ReadFull(response.Body, buffer); err != nil {
			return err
		}
		if excessCount, _ := io.CopyN(io.Discard, response.Body, 1); excessCount > 0 {
			return newForeignResponseError(response, "has more than the requested %d bytes", len(buffer))
		}
		return nil
	})
}

// ContentReader reads any part of one revision's content. It holds no state, and is safe for concurrent use.
type ContentReader struct {
	client    *Client
	namespace api.NamespaceID
	file      api.FileInfo
}

// NewContentReader returns an io.ReaderAt for file, a result of Stat or a listing. It makes no request. Later saves,
// moves and deletions of the file do not affect it, and a read never returns bytes of another content ID.
func (c *Client) NewContentReader(namespace api.NamespaceID, file api.FileInfo) *ContentReader {
	return &ContentReader{client: c, namespace: namespace, file: file}
}

// Size returns the length of the content.
func (r *ContentReader) Size() int64 { return r.file.Size }

// ReadAt implements io.ReaderAt.
func (r *ContentReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.ReadAtContext(context.Background(), buffer, offset)
}

// ReadAtContext is ReadAt that ends with ctx. It makes at most one call of ReadRange.
func (r *ContentReader) ReadAtContext(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if r.file.Kind != api.KindFile || offset < 0 {
		return 0, api.NewProblem(api.CodeInvalidRequest, "cannot read the %s %q at offset %d", r.file.Kind, r.file.Path, offset)
	}
	count := int(min(int64(len(buffer)), max(r.file.Size-offset, 0)))
	if count > 0 {
		if err := r.client.ReadRange(ctx, r.namespace, r.file, buffer[:count], offset); err != nil {
			return 0, err
		}
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

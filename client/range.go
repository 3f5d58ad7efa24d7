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

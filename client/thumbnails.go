package client

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

// Thumbnail is an encoded image whose MediaType is image/jpeg or image/png.
type Thumbnail struct {
	MediaType string
	Data      []byte
}

// GetThumbnail returns a small version of the image at query.Path or with query.FileID, as of query.Seq. size is the
// length of the longer edge in pixels, or 0 for api.DefaultThumbnailSize. A file that is not a supported image gives
// api.CodeInvalidRequest, and one with too many bytes or pixels api.CodeTooLarge.
func (c *Client) GetThumbnail(ctx context.Context, namespace api.NamespaceID, query Query, size int) (thumbnail Thumbnail, err error) {
	values := query.encode("revision")
	setIfNonzero(values, "size", size)
	call := newNamespaceRequest(http.MethodGet, namespace, "/thumbnail", values)
	call.accept, call.isLongRunning = "image/jpeg,image/png", true
	err = c.send(ctx, call, func(response *http.Response) (err error) {
		thumbnail.MediaType = response.Header.Get("Content-Type")
		thumbnail.Data, err = readBody(response)
		return err
	})
	return thumbnail, err
}

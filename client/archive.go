package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/tessera-drive/tessera/api"
)

// DownloadArchive writes the directory at location to output as a ZIP64 archive of one Seq.
// It does not retry once it has written to output. After an error, the caller must discard the output.
func (c *Client) DownloadArchive(ctx context.Context, location Location, output io.Writer) error {
	query := Query{Path: location.Path, Seq: location.Seq}.encode("seq")
	return c.downloadArchive(ctx, newNamespaceRequest(http.MethodGet, location.Namespace, "/archive", query), output)
}

// DownloadSharedArchive is DownloadArchive for the directory at path within the share link that has linkToken.
// An empty path is the shared directory. The client needs no token of its own.
func (c *Client) DownloadSharedArchive(ctx context.Context, linkToken, path string, output io.Writer) error {
	return (&LinkVisit{client: c, token: linkToken}).DownloadArchive(ctx, path, output)
}

func (c *Client) downloadArchive(ctx context.Context, call request, output io.Writer) error {
	call.accept, call.isLongRunning = api.MediaTypeZIP, true
	return c.send(ctx, call, func(response *http.Response) error {
		// A proxy that frames the body anew can drop Content-Length.
		expectedSize, err := strconv.ParseInt(response.Header.Get(api.HeaderBodyLength), 10, 64)
		if err != nil {
			expectedSize = response.ContentLength
		}
		if expectedSize <= 0 {
			return newForeignResponseError(response, "lacks the header %s", api.HeaderBodyLength)
		}
		size, err := io.Copy(output, response.Body)
		if err == nil && size != expectedSize {
			err = newForeignResponseError(response, "has %d bytes, expected %d", size, expectedSize)
		}
		if err != nil {
			return permanentError{fmt.Errorf("the archive is incomplete after %d of %d bytes: %w", size, expectedSize, err)}
		}
		return nil
	})
}

package httpapi

import (
	"context"

	"github.com/tessera-drive/tessera/internal/gateway/web"
)

func init() {
	for _, pattern := range []string{"GET /{$}", "GET /assets/{name}"} {
		registerEndpoint(endpoint{pattern: pattern, access: accessPublic, acceptsAnyQuery: true, handle: bindHandler(accountEndpoints.serveWebAsset), isUnlimited: true})
	}
}

func (h accountEndpoints) serveWebAsset(_ context.Context, call *call) error {
	web.ServeAsset(call.writer, call.request, call.request.PathValue("name"))
	return nil
}

// setPreviewType sets the Content-Type of a media file if the query has preview=true.
func (c *call) setPreviewType(path string) error {
	isPreview, err := c.getBoolParameter("preview")
	if isPreview {
		c.writer.Header().Set("Content-Type", web.GetPreviewType(path))
	}
	return err
}

package gateway

import (
	"context"

	"github.com/tessera-drive/tessera/internal/web"
)

func init() {
	for _, pattern := range []string{"GET /{$}", "GET /assets/{name}"} {
		registerEndpoint(endpoint{pattern: pattern, access: accessPublic, handle: (*Gateway).serveWebAsset, isUnlimited: true})
	}
}

func (g *Gateway) serveWebAsset(_ context.Context, call *call) error {
	web.ServeAsset(call.writer, call.request, call.request.PathValue("name"))
	return nil
}

// setPreviewType sets the Content-Type of a media file if the query, which is already parsed, has preview=true.
func (c *call) setPreviewType(path string) {
	if c.query.Get("preview") == "true" {
		c.writer.Header().Set("Content-Type", web.GetPreviewType(path))
	}
}

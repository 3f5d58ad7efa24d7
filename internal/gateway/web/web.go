// Package web holds the browser interface: ES modules that use the public HTTP API and are
// served as they are written, without a build step.
package web

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only the gateway's own scripts. Uploaded files do not qualify, because
// they never have a script's media type. Trusted Types without a policy disables innerHTML and similar sinks.
// Frames hold the browser's PDF viewer, which runs in an origin of its own.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; media-src 'self'; frame-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// The tables replace package mime, whose results depend on the host's configuration.
var (
	assetTypes = map[string]string{
		".html": "text/html; charset=utf-8", ".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".svg": "image/svg+xml",
	}
	previewTypes = map[string]string{
		".avif": "image/avif", ".bmp": "image/bmp", ".gif": "image/gif", ".jpeg": "image/jpeg", ".jpg": "image/jpeg",
		".png": "image/png", ".svg": "image/svg+xml", ".webp": "image/webp",
		".m4v": "video/mp4", ".mov": "video/quicktime", ".mp4": "video/mp4", ".webm": "video/webm",
		".flac": "audio/flac", ".m4a": "audio/mp4", ".mp3": "audio/mpeg", ".ogg": "audio/ogg", ".wav": "audio/wav",
		".pdf": "application/pdf",
	}
)

// ServeAsset answers request with the asset called name, or with the page if name is empty.
func ServeAsset(writer http.ResponseWriter, request *http.Request, name string) {
	name = cmp.Or(name, "index.html")
	content, err := assets.ReadFile("assets/" + name)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	header := writer.Header()
	header.Set("Content-Type", assetTypes[path.Ext(name)])
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(content)))
	http.ServeContent(writer, request, name, time.Time{}, bytes.NewReader(content))
}

// GetPreviewType returns the media type under which a browser can display the file at filePath, or "".
// The response must have a sandboxing Content-Security-Policy, because SVG can contain scripts.
func GetPreviewType(filePath string) string {
	return previewTypes[strings.ToLower(path.Ext(filePath))]
}

package httpapi

import (
	"net/http"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

const vendorMediaTypePrefix = "application/vnd.tessera."

// matchContentType reports whether a request body has the media type expected. It refuses every other
// media type of Tessera, so that a later version of a format is never parsed as this one.
func matchContentType(header http.Header, expected string) (isExpected bool, err error) {
	mediaType, _, _ := strings.Cut(header.Get("Content-Type"), ";")
	mediaType = strings.ToLower(strings.TrimSpace(mediaType))
	if mediaType != expected && strings.HasPrefix(mediaType, vendorMediaTypePrefix) {
		return false, api.NewProblem(api.CodeInvalidRequest, "Content-Type is %.100q, expected %q", mediaType, expected)
	}
	return mediaType == expected, nil
}

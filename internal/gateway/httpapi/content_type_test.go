package httpapi

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestAnotherVersionOfAMediaTypeIsRefused(t *testing.T) {
	for contentType, expected := range map[string]bool{"": false, api.MediaTypeJSON: false, api.MediaTypeCommit: true, api.MediaTypeCommit + " ; a=b": true} {
		isExpected, err := matchContentType(http.Header{"Content-Type": {contentType}}, api.MediaTypeCommit)
		require.NoError(t, err)
		require.Equal(t, expected, isExpected, contentType)
	}
	for _, contentType := range []string{api.MediaTypeCommit + "0", "application/vnd.tessera.commit.v2"} {
		_, err := matchContentType(http.Header{"Content-Type": {contentType}}, api.MediaTypeCommit)
		require.Equal(t, api.CodeInvalidRequest, api.GetCode(err), contentType)
	}
}

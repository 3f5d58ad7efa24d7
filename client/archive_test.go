package client

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

func TestArchiveThatAProxyHasTruncatedIsAnError(t *testing.T) {
	sdk := connectWithoutRetries(t, fakegateway.Wrap(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", api.MediaTypeZIP)
		response.Header().Set(api.HeaderBodyLength, "100")
		_, _ = io.WriteString(response, "PK")
	}))
	var output bytes.Buffer
	require.ErrorContains(t, sdk.DownloadArchive(t.Context(), Location{Namespace: 1}, &output), "incomplete after 2 of 100 bytes")
	require.Equal(t, "PK", output.String())
}

package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// sendWebDAVRequests records a failed upload, and takes an explicit lock during a lease. Both have an effect from version 5.
func (s commandSession) sendWebDAVRequests(url string) {
	tlsConfig, err := client.LoadTLSConfig(s.CAFile)
	require.NoError(s.t, err)
	transport := &http.Transport{TLSClientConfig: tlsConfig}
	defer transport.CloseIdleConnections()
	sendRequest := func(expectedStatus int, method, body, headerName, headerValue string) http.Header {
		request, err := http.NewRequestWithContext(s.ctx, method, fmt.Sprintf("%s/dav/%s/%s", url, s.namespace, s.getPath("leased")), strings.NewReader(body))
		require.NoError(s.t, err)
		request.SetBasicAuth(ownerName, s.fixture.owner.Token)
		request.Header.Set(headerName, headerValue)
		response, err := transport.RoundTrip(request)
		require.NoError(s.t, err)
		require.NoError(s.t, response.Body.Close())
		require.Equal(s.t, expectedStatus, response.StatusCode, method)
		return response.Header
	}
	s.saveFile(s.owner, "leased", 0)
	const lockBody = `<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>`
	token := sendRequest(http.StatusOK, "LOCK", lockBody, "Depth", "0").Get("Lock-Token")
	sendRequest(http.StatusLocked, http.MethodPut, "without the token", "Depth", "0")
	_, err = s.owner.Lock(s.ctx, s.namespace, s.getPath("leased"))
	require.NoError(s.t, err)
	sendRequest(http.StatusNoContent, "UNLOCK", "", "Lock-Token", token)
}

// uploadFileSets frees a name between the two parts of a file set, whose second part keeps the label from version 5.
func (s commandSession) uploadFileSets() {
	occupant := s.saveFile(s.owner, "inbox/a.db", 0)
	link, err := s.owner.CreateLink(s.ctx, s.namespace, s.getPath("inbox"), client.LinkOptions{Lifetime: time.Hour, IsUpload: true, UploadLimitBytes: 1 << 20})
	require.NoError(s.t, err)
	visit, err := s.owner.OpenShareLink(s.ctx, link.Token, "")
	require.NoError(s.t, err)
	uploadPart := func(name string) {
		require.NoError(s.t, visit.UploadFile(s.ctx, api.LinkUploadCheck{Name: name, FileSet: "set", Size: int64(len(name))}, strings.NewReader(name)))
	}
	uploadPart("a.db")
	s.applyOperations(api.Operation{Op: api.OpDelete, FileID: occupant.FileID, BaseRevision: occupant.Revision})
	uploadPart("a.db-wal")
}

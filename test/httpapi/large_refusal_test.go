package httpapi

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRefusalOfALargeBodyArrivesBeforeAndAfterItIsSent(t *testing.T) {
	const chunkSize, chunkCount = 1 << 20, 100
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "cut", "first")
	chunk, lengthField := make([]byte, chunkSize), fmt.Sprint("Content-Length: ", chunkSize*chunkCount)
	for _, test := range []struct {
		framingField   string
		chunk          []byte
		sentChunkCount int
	}{
		{lengthField, chunk, chunkCount},
		{lengthField, chunk, 0},
		{"Transfer-Encoding: chunked", fmt.Appendf(nil, "%x\r\n%s\r\n", chunkSize, chunk), chunkCount},
	} {
		connection, err := tls.Dial("tcp", strings.TrimPrefix(owner.gateway, "https://"), owner.transport.TLSClientConfig)
		require.NoError(t, err)
		defer connection.Close()
		_, err = fmt.Fprintf(connection, "PUT %s/files/cut HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nIf-None-Match: *\r\n%s\r\n\r\n",
			prefix, owner.token, test.framingField)
		require.NoError(t, err)
		for range test.sentChunkCount {
			_, err = connection.Write(test.chunk)
			require.NoError(t, err, test.framingField)
		}
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		received, err := readReply(t, response)
		require.NoError(t, err)
		received.requireProblem(http.StatusPreconditionFailed, "conflict")
	}
}

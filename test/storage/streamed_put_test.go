package storage

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// sendFileRequest makes one plain HTTP request. The status is 0 after a transport error.
func (c *cluster) sendFileRequest(method, path string, body io.Reader) (status int, reply string) {
	tlsConfig, err := client.LoadTLSConfig(c.CAFile)
	assert.NoError(c.t, err)
	request, err := http.NewRequestWithContext(c.t.Context(), method, fmt.Sprintf("%s/v1/namespaces/%s/files/%s", c.Gateways[0], c.namespace, path), body)
	assert.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	if method == http.MethodPut {
		request.Header.Set("If-None-Match", "*")
	}
	response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	assert.NoError(c.t, err)
	return response.StatusCode, string(content)
}

func TestStreamedPutHasThreeCopiesAfterAHolderDiesDuringIt(t *testing.T) {
	t.Parallel()
	for name, blockSize := range map[string]int{"inline list": 4 << 20, "staged pages": 4 << 10} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 5, Settings: map[string]string{
				"block.size": fmt.Sprint(blockSize), "storage.min_hedge_delay": "2s",
			}})
			content := testcluster.GenerateContent(1, 20<<20)
			reader, writer := io.Pipe()
			defer writer.Close()
			statuses := make(chan int, 1)
			go func() {
				status, _ := c.sendFileRequest(http.MethodPut, "render", reader)
				statuses <- status
			}()
			_, err := writer.Write(content)
			require.NoError(t, err)
			testcluster.WaitUntil(t, "the first block is written", func() bool { return len(c.findHolders(content[:1000])) >= 3 })
			c.saveSmallFile()
			c.destroyNode(c.findHolders(content[:1000])[0])
			require.NoError(t, writer.Close())
			require.Equal(t, http.StatusCreated, <-statuses)
			require.GreaterOrEqual(t, len(c.findHolders(content[:1000])), 3)
		})
	}
}

package e2e

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestGatewaysShareOnlyTLS13Sessions(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	for version, isShared := range map[uint16]bool{tls.VersionTLS13: true, tls.VersionTLS12: false} {
		config, err := client.LoadTLSConfig(cluster.CAFile)
		require.NoError(t, err)
		config.MaxVersion, config.ClientSessionCache = version, tls.NewLRUClientSessionCache(1)
		transport := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
		var resumptions []bool
		for _, index := range []int{0, 0, 1} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Gateways[index]+"/v1/me", nil)
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			resumptions = append(resumptions, response.TLS.DidResume)
		}
		require.Equal(t, []bool{false, true, isShared}, resumptions)
	}
}

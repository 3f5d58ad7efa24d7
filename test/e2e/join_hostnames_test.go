package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/pki"
)

func TestJoinTokenCertifiesOnlyItsGatewayHosts(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	t.Cleanup(d.ports.Release)
	d.seeds = []string{d.allocateAddress()}
	require.Contains(t, runTessera(t, "init", d.getPath("cluster"), "--gateway-host", "g0.invalid:7400").Stderr, "without a port")
	require.Zero(t, runTessera(t, "init", d.getPath("cluster"), "--gateway-host", "*.drive.invalid,single.invalid").ExitCode)
	d.startNode("metadata", 0, "--listen", d.seeds[0], "--credentials-directory", d.getPath("cluster"))

	// No node connects to the host of its URL.
	for index, testCase := range []struct {
		hostname  string
		isAllowed bool
	}{{"g0.drive.invalid", true}, {"single.invalid", true}, {"other.invalid", false}, {"nested.g0.drive.invalid", false}} {
		gateway := d.startNode("gateway", index, "--http-listen", d.allocateAddress(), "--url", "https://"+testCase.hostname)
		var credentials *pki.Credentials
		testcluster.WaitUntil(t, "the enrollment ends", func() bool {
			isRunning := gateway.IsRunning()
			credentials, _ = pki.Load(d.getPath(gateway.ID + "-credentials"))
			return credentials != nil || !isRunning
		})
		require.Equal(t, testCase.isAllowed, credentials != nil, testCase.hostname)
		if testCase.isAllowed {
			require.NoError(t, credentials.Certificate.VerifyHostname(testCase.hostname))
		} else {
			require.Contains(t, gateway.ReadLogTail(5), "--gateway-host "+testCase.hostname)
		}
	}
}

package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestPutFailsIfTheFileChangesAfterItsLastRead(t *testing.T) {
	f := startFixture(t, localcluster.Options{IsPlaintext: true, Settings: map[string]string{"block.size": "4194304"}})
	gatewayURL, err := url.Parse(f.Gateways[0])
	require.NoError(t, err)
	for _, test := range []struct {
		name, endpoint string
		size           int
	}{{"large", "blocks", 2 << 20}, {"small", "blocks", 100}, {"committing", "commits", 100}, {"empty", "commits", 0}} {
		content, initialSeq := strings.Repeat(test.name[:1], test.size), f.getSeq()
		localPath := writeLocalFile(t, filepath.Join(t.TempDir(), test.name), content)
		proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Upgrade") != "" {
				http.NotFound(response, request)
				return
			}
			if path.Base(request.URL.Path) == test.endpoint {
				assert.NoError(t, os.WriteFile(localPath, []byte(content+"appended"), 0o644))
			}
			httputil.NewSingleHostReverseProxy(gatewayURL).ServeHTTP(response, request)
		}))
		t.Cleanup(proxy.Close)
		command := f.NewCommand(f.AdminToken, "put", localPath, "project:")
		command.Env = append(command.Env, "TESSERA_URL="+proxy.URL)
		result := testcluster.RunCommand(t, command)
		require.Equal(t, 1, result.ExitCode, test.name)
		require.Contains(t, result.Stderr, "changed during the upload")
		if test.endpoint == "commits" {
			require.Contains(t, result.Stderr, "earlier content was saved")
		} else {
			require.Equal(t, initialSeq, f.getSeq())
		}
	}
}

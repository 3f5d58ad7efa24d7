package access

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/cookiejar"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/openidtest"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

type fixture struct {
	*testcluster.Cluster
	provider openidtest.Provider
}

func startFixture(t *testing.T) fixture {
	provider, options := openidtest.StartProvider(t)
	options.StorageNodeCount, options.GatewayCount = 3, 2
	return fixture{testcluster.Start(t, options), provider}
}

// overrideSetting changes a setting until the test ends. It calls the gateway that user agents do not use.
func (f fixture) overrideSetting(t *testing.T, key, value string) {
	assignSetting := func(value string) {
		_, err := f.Connect(f.AdminToken, f.Gateways[1]).UpdateSettings(context.Background(), map[string]string{key: value})
		require.NoError(t, err)
	}
	assignSetting(value)
	t.Cleanup(func() { assignSetting("") })
}

func (f fixture) listAuditActions(t *testing.T, user string) (actions []string) {
	page, err := f.Admin.ReadAudit(t.Context(), 0, 0)
	require.NoError(t, err)
	for _, event := range page.Events {
		if event.User == user {
			actions = append(actions, event.Action)
		}
	}
	return actions
}

// userAgent has a cookie jar and no token.
type userAgent struct {
	http.Client
	t       *testing.T
	gateway string
}

func (f fixture) newUserAgent(t *testing.T) *userAgent {
	tlsConfig, err := client.LoadTLSConfig(f.CAFile)
	require.NoError(t, err)
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	agent := &userAgent{http.Client{Jar: jar, Transport: &http.Transport{TLSClientConfig: tlsConfig}}, t, f.Gateways[0]}
	t.Cleanup(agent.CloseIdleConnections)
	return agent
}

type response struct {
	*http.Response
	text string
}

// sendRequest takes headers as "Name: value".
func (a *userAgent) sendRequest(method, path, body string, headers ...string) response {
	request, err := http.NewRequestWithContext(a.t.Context(), method, a.gateway+path, strings.NewReader(body))
	require.NoError(a.t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	received, err := a.Do(request)
	require.NoError(a.t, err)
	defer received.Body.Close()
	text, err := io.ReadAll(received.Body)
	require.NoError(a.t, err)
	return response{received, string(text)}
}

func (a *userAgent) getStatus(path string, headers ...string) int {
	return a.sendRequest(http.MethodGet, path, "", headers...).StatusCode
}

func getJSON[Value any](agent *userAgent, path string) (value Value) {
	received := agent.sendRequest(http.MethodGet, path, "")
	require.Equal(agent.t, http.StatusOK, received.StatusCode, received.text)
	require.NoError(agent.t, json.Unmarshal([]byte(received.text), &value))
	return value
}

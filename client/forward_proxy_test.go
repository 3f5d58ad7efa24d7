package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpproxy"
)

const proxiedGatewayURL = "https://gateway.test"

func connectThroughProxy(environment httpproxy.Config) (*Client, error) {
	return newClient(Config{Gateways: []string{proxiedGatewayURL}, Token: "token"}, newForwardProxy(&environment))
}

func TestMalformedProxyVariableIsReportedWithoutItsPassword(t *testing.T) {
	for _, text := range []string{
		"http://ana:secret%@proxy:3128", "http://ana:secret#1@proxy:3128", "http://ana:1/secret@proxy:3128", "ftp://ana:secret@proxy", "http://",
		"http://proxy:99999", "http://proxy:port", `"http://proxy:3128"`, "http//proxy:3128", "http:/proxy:3128", "http://my proxy:3128",
	} {
		_, err := connectThroughProxy(httpproxy.Config{HTTPSProxy: text})
		require.ErrorIs(t, err, ErrProxySettings, text)
		require.NotContains(t, err.Error(), "secret")
		_, err = connectThroughProxy(httpproxy.Config{HTTPSProxy: text, NoProxy: "gateway.test"})
		require.NoError(t, err, text)
	}
	for _, text := range []string{"proxy:3128", " http://proxy:3128/\r\n", "ana:p%40ss@proxy:3128", "socks5://proxy:3128"} {
		proxyURL, err := newForwardProxy(&httpproxy.Config{HTTPSProxy: text}).selectURL(&url.URL{Scheme: "https", Host: "gateway.test"})
		require.NoError(t, err, text)
		require.Equal(t, "proxy:3128", proxyURL.Host)
	}
}

func TestRefusedProxyPasswordIsWithheldUntilItsRetryTime(t *testing.T) {
	var refusalCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		refusalCount.Add(1)
		response.WriteHeader(http.StatusProxyAuthRequired)
	}))
	defer proxy.Close()
	sdk, err := connectThroughProxy(httpproxy.Config{HTTPSProxy: strings.Replace(proxy.URL, "//", "//ana:secret@", 1)})
	require.NoError(t, err)
	defer sdk.Close()
	sdk.forwardProxy.turnTimeout = time.Hour
	for expectedCount := 1; expectedCount <= 2; expectedCount++ {
		var calls sync.WaitGroup
		for range 20 {
			calls.Go(func() {
				_, err := sdk.GetCluster(t.Context())
				assert.ErrorIs(t, err, ErrProxySettings)
				assert.NotContains(t, fmt.Sprint(err), "secret")
			})
		}
		calls.Wait()
		_, err := sdk.GetIdentity(t.Context())
		require.ErrorContains(t, err, `refused the password of user "ana"`)
		require.EqualValues(t, expectedCount, refusalCount.Load())
		sdk.forwardProxy.mutex.Lock()
		sdk.forwardProxy.retryTime = time.Time{}
		sdk.forwardProxy.mutex.Unlock()
	}
}

func FuzzProxyURLHasAHostAndAKnownScheme(f *testing.F) {
	f.Add("http://ana:secret@proxy:3128")
	f.Add("[::1]:3128")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseProxyURL(text); err == nil {
			require.NotEmpty(t, parsed.Hostname())
			require.Contains(t, proxySchemes, parsed.Scheme)
		}
	})
}

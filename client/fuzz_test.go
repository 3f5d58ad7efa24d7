package client

import (
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/loopback"
)

// FuzzParseGatewayURL only parses; it opens no connection.
func FuzzParseGatewayURL(f *testing.F) {
	for _, seed := range []string{" https://drive.example:8443/ ", "http://[::1]:80", "http://user@localhost/prefix"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		baseURL, err := parseGatewayURL(text)
		if err != nil {
			return
		}
		// Links are formatted from this string, so it must not name another host.
		if formatted, err := url.Parse(baseURL.String() + "/v1/me"); err == nil {
			require.Equal(t, baseURL.Host, formatted.Host)
			require.True(t, formatted.Scheme == "https" || loopback.ContainsHost(formatted.Hostname()))
		}
	})
}

func FuzzInvitationURLRoundTrips(f *testing.F) {
	const gatewayURL = "https://drive.example"
	baseURL, err := parseGatewayURL(gatewayURL)
	require.NoError(f, err)
	formatter := newLinkClient(baseURL)
	f.Add(formatter.FormatInvitationURL(api.Invitation{User: "ana 100%", Code: "SECRET-MAC"}))
	f.Fuzz(func(t *testing.T, link string) {
		_, expected, err := ParseInvitationURL(link)
		if err != nil {
			return
		}
		actualURL, actual, err := ParseInvitationURL(formatter.FormatInvitationURL(expected))
		require.NoError(t, err)
		require.Equal(t, gatewayURL, actualURL)
		require.Equal(t, expected, actual)
	})
}

func FuzzWatchStreamDeliversNoGap(f *testing.F) {
	f.Add(wire.EntryFrame{Namespace: 1, Seq: 2}.AppendTo(wire.EntryFrame{Namespace: 1, Seq: 1, Encoded: []byte{8, 1}}.AppendTo([]byte(wire.HeartbeatFrame))))
	f.Fuzz(func(t *testing.T, stream []byte) {
		lastSeqs := map[api.NamespaceID]api.Seq{}
		reader, cursors := &Watcher{}, map[api.NamespaceID]*api.Cursor{1: {Namespace: 1}, 2: {Namespace: 2}}
		reader.handler.OnEntries = func(api.WatchEvent) error { return nil }
		reader.handler.OnFrames = func(frames []wire.EntryFrame) error {
			for _, frame := range frames {
				lastSeqs[frame.Namespace]++
				require.Contains(t, cursors, frame.Namespace)
				require.Equal(t, lastSeqs[frame.Namespace], frame.Seq)
			}
			return nil
		}
		var remainder []byte
		for data := range slices.Chunk(stream, 13) {
			var err error
			if remainder, err = reader.deliverData(remainder, data, func(namespace api.NamespaceID) *api.Cursor { return cursors[namespace] }); err != nil {
				return
			}
		}
	})
}

func newLinkClient(baseURL *url.URL) *Client {
	sdk := new(Client)
	sdk.linkBaseURL.Store(baseURL)
	return sdk
}

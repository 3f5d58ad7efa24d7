package offices

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSmallestNetworkOfTheDeviceSelectsItsCache(t *testing.T) {
	table, err := ParseTable("10.0.0.0/8=http://wide:7440/, 10.1.2.3/16=http://narrow:7440\r\n203.0.113.7=https://single,2001:db8::/32=http://[2001:db8::9]:7440,")
	require.NoError(t, err)
	for address, expected := range map[string]string{
		"10.2.0.1:5": "http://wide:7440", "10.1.0.1:5": "http://narrow:7440", "[::ffff:10.1.0.1]:5": "http://narrow:7440",
		"203.0.113.7:5": "https://single", "203.0.113.8:5": "", "[2001:db8::1]:5": "http://[2001:db8::9]:7440", "2001:db8::1": "http://[2001:db8::9]:7440", "unknown": "",
	} {
		assert.Equal(t, expected, table.FindCacheURL(&http.Request{RemoteAddr: address}), address)
		proxied := &http.Request{RemoteAddr: "10.9.9.9:5", Header: http.Header{"X-Forwarded-For": {address + " , 10.9.9.8"}}}
		assert.Equal(t, expected, table.FindCacheURL(proxied), "%s behind a proxy", address)
	}
}

func TestInvalidTablesAreRefused(t *testing.T) {
	for _, text := range []string{
		"http://cache", "10.0.0.0/8", "10.0.0.0/33=http://cache", "10.0.0.0/8=cache:7440", "10.0.0.0/8=http://user:secret@cache",
		"10.0.0.0/8=http://cache?x", "10.0.0.0/8=http://first,10.1.0.0/8=http://second",
	} {
		_, err := ParseTable(text)
		assert.Error(t, err, text)
	}
}

func FuzzParsedTableSurvivesFormatting(f *testing.F) {
	f.Add("10.0.0.0/8=http://wide:7440/, ::1=https://single")
	f.Fuzz(func(t *testing.T, text string) {
		if table, err := ParseTable(text); err == nil {
			reparsed, err := ParseTable(table.String())
			require.NoError(t, err)
			assert.Equal(t, table, reparsed)
		}
	})
}

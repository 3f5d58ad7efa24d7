package autostart

import (
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaunchdAgentKeepsPathsAsText(t *testing.T) {
	entry := Entry{Executable: "/a b/100% \"c\" <d> & 'e'\n/tessera", LogPath: "/</string>/log", Environment: []string{"NO_PROXY=a=<b>"}}
	var agent struct {
		Strings   []string `xml:"dict>string"`
		Arguments []string `xml:"dict>array>string"`
		Values    []string `xml:"dict>dict>string"`
	}
	require.NoError(t, xml.Unmarshal([]byte(entry.FormatLaunchdAgent()), &agent))
	require.Equal(t, []string{launchdLabel, entry.LogPath}, agent.Strings)
	require.Equal(t, []string{entry.Executable, "service", "run"}, agent.Arguments)
	require.Equal(t, []string{"a=<b>"}, agent.Values)
}

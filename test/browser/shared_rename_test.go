//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestSharedMediaContinuesAfterARename(t *testing.T) {
	p := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "4194304"}}).openProject(t, "Review")
	p.writeRemoteFile("review/mix.wav", 0, encodeSilence(100, 96_000))
	link, err := p.bob.CreateShareLink(t.Context(), p.namespace, "review", 0)
	require.NoError(t, err)
	p.openRoute("shared/" + link.Token + "/mix.wav")
	p.waitUntil("(window.player = document.querySelector('audio')).duration === 100 && player.networkState === player.NETWORK_IDLE")
	p.moveRemoteFile(p.bob, "review/mix.wav", "review/final.wav", 0)
	evaluateScript[int](p.page, "window.firstURL = player.src, player.currentTime = 70")
	p.waitUntil("player.src !== firstURL && player.isConnected && !player.error && !player.seeking && player.currentTime === 70 && player.readyState >= player.HAVE_CURRENT_DATA")
}

//go:build browser

package browser

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

// encodeSilence returns a WAV file with two 16-bit channels.
func encodeSilence(secondCount, sampleRate uint32) string {
	const frameSize = 4
	dataSize := secondCount * sampleRate * frameSize
	header := append(binary.LittleEndian.AppendUint32([]byte("RIFF"), 36+dataSize), "WAVEfmt "...)
	for _, field := range []uint32{16, 2<<16 | 1, sampleRate, sampleRate * frameSize, 16<<16 | frameSize} {
		header = binary.LittleEndian.AppendUint32(header, field)
	}
	return string(append(binary.LittleEndian.AppendUint32(append(header, "data"...), dataSize), make([]byte, dataSize)...))
}

func TestSharedMediaContinuesAfterASave(t *testing.T) {
	p := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "4194304"}}).openProject(t, "Review")
	revision := p.writeRemoteFile("review/mix.wav", 0, encodeSilence(100, 96_000))
	link, err := p.bob.CreateShareLink(t.Context(), p.namespace, "review", 0)
	require.NoError(t, err)
	p.openRoute("shared/" + link.Token + "/mix.wav")
	p.waitUntil("(window.player = document.querySelector('audio')).duration === 100 && player.networkState === player.NETWORK_IDLE")
	p.writeRemoteFile("review/mix.wav", revision, encodeSilence(110, 8000))
	evaluateScript[int](p.page, "player.currentTime = 70")
	p.waitUntil("player.isConnected && !player.error && !player.seeking && player.currentTime === 70 && player.readyState >= player.HAVE_CURRENT_DATA")

	p.moveRemoteFile(p.bob, "review/mix.wav", "review/final.wav", 0)
	p.openRoute("shared/" + link.Token)
	p.openRoute("shared/" + link.Token + "/mix.wav")
	p.waitForText("mix.wav has been moved or deleted")
	p.waitForText("final.wav")
}

package syncsim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
)

func TestRenumberedInodesCommitOnlyWhatTheUserDid(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			files := snapshot{}
			for _, directory := range []string{"audio", "video", "video/raw", "titles", "deck.key"} {
				maps.Copy(files, generateFiles(directory, 2))
			}
			_, ben := w.startWithFiles(files)
			random, seq := rand.New(rand.NewPCG(seed, 0)), w.getSeq()
			ben.stopClient()
			ben.disk.RenumberInodes(random)
			ben.startClient()
			require.Equal(t, files, w.requireConvergence())
			require.Equal(t, seq, w.getSeq())

			ben.stopClient()
			ben.disk.RenumberInodes(random)
			ben.removeEntry("audio/00000")
			ben.startClient()
			delete(files, "audio/00000")
			require.Equal(t, files, w.requireConvergence())

			fileID := w.listFiles(client.History, client.Query{Path: "video"})[0].FileID
			ben.moveEntry("video", "footage")
			w.requireConvergence()
			require.Equal(t, fileID, w.listFiles(client.History, client.Query{Path: "footage"})[0].FileID)
		})
	}
}

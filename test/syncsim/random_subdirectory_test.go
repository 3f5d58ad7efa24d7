package syncsim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// One user works in the whole namespace, and two other devices sync one directory of it.
func TestRandomOperationsReachASyncedSubdirectory(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		writer := r.devices[0]
		writer.writeFile("a/b/f", "r1")
		writer.startClient()
		r.runFor(20 * roundDuration)
		root, err := r.observer.Stat(r.t.Context(), r.namespace, client.Query{Path: "a"})
		require.NoError(r.t, err)
		r.writers, r.devices[1].rootID, r.devices[2].rootID = r.devices[:1], root.FileID, root.FileID
		r.runEvents()
		allDevices := r.devices
		r.devices = r.devices[:1]
		r.requireConvergence()
		if root, err = r.observer.Stat(r.t.Context(), r.namespace, client.Query{FileID: root.FileID}); api.GetCode(err) == api.CodeNotFound {
			r.devices = allDevices
			return // The user has deleted it.
		}
		r.devices = allDevices
		seq, expected := r.getSeq(), snapshot{}
		for entryPath, data := range r.readServer() {
			if relativePath, isInside := strings.CutPrefix(entryPath, root.Path+"/"); isInside {
				expected[relativePath] = data
			}
		}
		r.runUntilSynced()
		require.Equal(r.t, seq, r.getSeq(), "a device without a user made a commit")
		for _, reader := range r.devices[1:] {
			require.Equal(r.t, expected, reader.takeSnapshot("."))
		}
	})
}

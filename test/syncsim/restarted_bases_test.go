package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaveOverAnUnrecordedDownloadIsAnnounced(t *testing.T) {
	variants := map[string]string{"file": "poster", "package": "deck.key/index"}
	runVariants(t, snapshot{"poster": "r1", "deck.key/index": "r1"}, variants, func(t *testing.T, w *world, ana, ben *device, filePath string) {
		ben.loadFile(filePath)
		ben.intercept = func(string, string) error {
			if ben.readFile(filePath) == "ana" {
				ben.crashClient()
			}
			return nil
		}
		ana.editFile(filePath, "ana")
		w.runFor(5 * time.Second)
		require.Nil(t, ben.engine)
		ben.intercept = nil
		ben.startClient()
		w.requireConvergence()
		ben.writeFile(filePath, "ben")
		w.requireAnnouncedSave("ana", "ben")
	})
}

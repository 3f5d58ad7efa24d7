package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnrecordedDownloadIsTheBaseOnlyIfItWasRead(t *testing.T) {
	for name, expectedCount := range map[string]int{"unread": 1, "read": 0} {
		variants := map[string]string{name + " file": "poster", name + " package": "deck.key/index"}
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
			if ben.intercept = nil; expectedCount > 0 {
				ben.unreadPath = filePath
			}
			ben.startClient()
			w.requireConvergence()
			ben.writeFile(filePath, "ben")
			w.requireConvergence()
			require.Len(t, w.listConflicts(), expectedCount)
		})
	}
}

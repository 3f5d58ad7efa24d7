package syncsim

import (
	"strings"
	"testing"
)

// The revision is a prefix of each save, as it is of an append.
func TestSaveThatRestoresARemovedEndIsAnnounced(t *testing.T) {
	const revisedData = "1\n"
	middle := strings.Repeat("another line\n", 400)
	for _, isRestarted := range []bool{false, true} {
		runVariants(t, snapshot{"cut.edl": revisedData + "\n2\n" + middle + "3\n"}, map[string]string{
			"line added":        "\n2\n" + middle + "3\n4\n",
			"first line edited": "\nben\n" + middle + "3\n",
			"last line edited":  "\n2\n" + middle + "ben\n",
			"both lines edited": "\nben\n" + middle + "ben\n",
		}, func(t *testing.T, w *world, ana, ben *device, addedData string) {
			ben.loadFile("cut.edl")
			ana.editFile("cut.edl", revisedData)
			if w.requireConvergence(); isRestarted {
				ben.restartClient()
				w.requireConvergence()
			}
			ben.writeFile("cut.edl", revisedData+addedData)
			ben.loadFile("cut.edl")
			w.requireAnnouncedSave(revisedData, revisedData+addedData)
		})
	}
}

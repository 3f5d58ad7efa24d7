package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The first save is committed between the arrival of the colleague's move and its execution on disk.
func TestSecondSaveAtThePathOfAMovedDocumentMarksItsSuccessor(t *testing.T) {
	for _, isOnDemand := range []bool{false, true} {
		for name, interruptCheck := range map[string]func(*device){
			"read":  func(d *device) { d.loadFile("a.psd") },
			"crash": func(d *device) { d.crashClient(); d.stopClient(); d.startClient() },
		} {
			t.Run(fmt.Sprint(name, "/isOnDemand=", isOnDemand), func(t *testing.T) {
				w, _ := newSimulatedWorld(t, 2)
				w.devices[1].isOnDemand = isOnDemand
				ana, ben := w.startWithFiles(snapshot{"other": "r1"})
				ben.writeFile("a.psd", "<0>")
				w.requireConvergence()
				w.editOffline(func() {
					ana.moveEntry("a.psd", "b.psd")
					w.runFor(10 * time.Second)
					ana.writeFile("a.psd", "<1><0>")
					ben.writeFile("a.psd", "<2><0>")
				}, ben)
				w.runFor(10 * time.Second)
				require.Equal(t, snapshot{"other": "r1", "a.psd": "<1><0>", "b.psd": "<2><0>"}, ben.takeSnapshot("."))
				ben.writeFile("a.psd", "<3><2><0>")
				ben.runStep()
				w.now = w.now.Add(time.Second)
				ben.runStep()
				interruptCheck(ben)
				require.Equal(t, snapshot{"other": "r1", "a.psd": "<3><2><0>", "b.psd": "<2><0>"}, w.requireConvergence())
				require.Equal(t, []string{"<1><0>"}, w.readSupersededData())
			})
		}
	}
}

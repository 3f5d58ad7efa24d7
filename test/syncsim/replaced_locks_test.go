package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// X271: LibreOffice deletes and creates its lock file before each save.
func TestEditorStaysStaleWhileItReplacesItsLockFile(t *testing.T) {
	for gap, expected := range map[time.Duration]string{0: "ana", 200 * time.Millisecond: "ana", 5 * time.Second: "ben 2"} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(snapshot{"script.odt": "base"})
			ben.writeFile(scriptLockName, "ben")
			ben.loadFile("script.odt")
			ana.editFile("script.odt", "ana")
			w.runFor(time.Second)
			ben.writeFile("script.odt", "ben 1")
			w.runFor(5 * time.Second)
			ben.removeEntry(scriptLockName)
			w.runFor(gap)
			ben.writeFile(scriptLockName, "ben")
			w.runFor(300 * time.Millisecond)
			ben.editFile("script.odt", "ben 2")
			w.runFor(10 * time.Second)
			require.Equal(t, expected, w.readServer()["script.odt"])
		})
	}
}

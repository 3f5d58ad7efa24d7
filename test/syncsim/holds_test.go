package syncsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/status"
)

func TestSlowMassChangeIsHeldAcrossARestart(t *testing.T) {
	for name, encrypt := range map[string]func(current *device, filePath string){
		"in place": func(current *device, filePath string) { current.writeFile(filePath, "ciphertext") },
		"renamed": func(current *device, filePath string) {
			current.writeFile(filePath, "ciphertext")
			current.moveEntry(filePath, filePath+".locked")
		},
		"copied": func(current *device, filePath string) {
			current.writeFile(filePath+".locked", "ciphertext")
			current.removeEntry(filePath)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			files := generateFiles("d", 200)
			ana, ben := w.startWithFiles(files)
			for _, filePath := range slices.Sorted(maps.Keys(files)) {
				encrypt(ana, filePath)
				w.runFor(200 * time.Millisecond)
			}
			w.now = w.now.Add(2 * masschange.Window)
			ana.stopClient()
			ana.startClient()
			ana.writeFile("new", "r1")
			w.runFor(10 * time.Second)
			require.Equal(t, status.Blocked, ana.engine.BuildReport().State)
			require.Equal(t, "r1", ben.readFile("new"))
			maps.DeleteFunc(files, func(filePath, data string) bool { return ben.readFile(filePath) != data })
			require.GreaterOrEqual(t, len(files), 100, "intact files")

			require.NoError(t, ana.engine.RejectHeldChanges())
			require.Subset(t, w.requireConvergence(), files)
		})
	}
}

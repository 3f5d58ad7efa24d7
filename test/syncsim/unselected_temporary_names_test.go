package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCrashLeavesNoEntryAtAnUnselectedTemporaryName(t *testing.T) {
	for name, files := range map[string]snapshot{
		"directories":          {"a/nested/f": "r1", "b/g": "r2"},
		"a file and directory": {"a": "r1", "b/g": "r2"},
	} {
		t.Run(name, func(t *testing.T) {
			w, server := newSimulatedWorld(t, 2)
			w.devices[1].options.OnlyPaths = []string{"a", "b"}
			ana, ben := w.startWithFiles(files)
			ben.intercept = func(string, string) error {
				for _, temporaryName := range []string{"a (moved 1)", "b (moved 1)"} {
					if _, err := ben.disk.Stat(temporaryName); err == nil {
						ben.crashClient()
					}
				}
				return nil
			}
			w.editOffline(func() { require.NoError(t, ana.disk.Exchange("a", "b")) }, ben)
			w.runFor(5 * time.Second)
			require.True(t, ben.engine == nil, "the client has used no temporary name")
			for filePath, data := range ana.takeSnapshot(".") {
				if data != directoryMarker {
					ana.writeFile(filePath, data+" edited")
				}
			}
			w.runFor(5 * time.Second)
			ben.intercept = nil
			ben.startClient()
			expected := ana.takeSnapshot(".")
			w.requireConvergence()
			require.Equal(t, expected, w.readServer())
			for _, commit := range server.commits {
				require.Equal(t, ana.name, commit.scope.User)
			}
		})
	}
}

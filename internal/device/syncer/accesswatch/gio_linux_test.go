package accesswatch

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/readbase"
)

func TestOpenOfTheFileThatGIOReplacesIsNoRead(t *testing.T) {
	for replacedName, expectedKinds := range map[string][]readbase.EventKind{
		"f":     {readbase.Written},
		"other": {readbase.Read}, // Another program may have mapped f.
	} {
		root, tracker := startTracker(t)
		var files []*os.File
		for _, name := range []string{"f", replacedName} {
			file, err := os.OpenFile(filepath.Join(root, name), os.O_RDWR|os.O_CREATE, 0o600)
			require.NoError(t, err)
			files = append(files, file)
		}
		require.NoError(t, os.WriteFile(filepath.Join(root, "unrelated"), []byte("r1"), 0o600))
		temporaryPath := filepath.Join(root, ".goutputstream-AB12CD")
		temporary, err := os.Create(temporaryPath)
		require.NoError(t, err)
		for _, file := range slices.Backward(files) {
			require.NoError(t, file.Close())
		}
		require.NoError(t, os.Rename(temporaryPath, filepath.Join(root, replacedName)))
		require.NoError(t, temporary.Close())
		require.Equal(t, expectedKinds, takeContentEvents(tracker), replacedName)
	}
}

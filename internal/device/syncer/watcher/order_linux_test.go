package watcher

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/names"
)

func TestSourceOfARenameIsRequestedBeforeItsDestination(t *testing.T) {
	const renameCount = 40
	root, requests := t.TempDir(), make(chan string, 4*renameCount)
	require.NoError(t, os.Mkdir(filepath.Join(root, names.StateDirectory), 0o700))
	for index := range renameCount {
		require.NoError(t, os.Mkdir(filepath.Join(root, fmt.Sprint("old", index)), 0o700))
	}
	watcher := Start(root, func(entryPath string, _ bool) { requests <- entryPath })
	defer watcher.Close()
	watcher.WatchDirectory(".", 1)
	require.NoError(t, watcher.GetFailure())
	for index := range renameCount {
		require.NoError(t, os.Rename(filepath.Join(root, fmt.Sprint("old", index)), filepath.Join(root, fmt.Sprint("new", index))))
	}
	for index := range renameCount {
		require.Equal(t, fmt.Sprint("old", index), <-requests)
		require.Equal(t, fmt.Sprint("new", index), <-requests)
	}
}

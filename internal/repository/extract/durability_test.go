package extract

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
)

func TestFilesAreSyncedBeforeTheirRenameAndDirectoriesAfterwards(t *testing.T) {
	var mutex sync.Mutex
	var synced []string
	defer func(previous func(*os.File) error) { syncFile = previous }(syncFile)
	syncFile = func(file *os.File) error {
		mutex.Lock()
		defer mutex.Unlock()
		description := filepath.Base(filepath.Clean(file.Name()))
		if _, err := os.Stat(file.Name()); err == nil && strings.HasPrefix(description, temporaryNamePrefix) {
			description = "temporary file"
		}
		synced = append(synced, description)
		return nil
	}
	_, _, err := writeEntries(t, nil, func(string) []journal.ExportedEntry {
		return []journal.ExportedEntry{{Path: "clips", Kind: api.KindDirectory}, newFile("clips/first", 10, 20), newFile("empty")}
	})
	require.NoError(t, err)
	require.Len(t, synced, 4)
	require.Equal(t, []string{"temporary file", "temporary file"}, synced[:2])
	require.ElementsMatch(t, []string{"output", "clips"}, synced[2:])
}

package powerloss

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRevertUnsyncedWrites(t *testing.T) {
	for name, testCase := range map[string]struct {
		isSyncedAfterRestart bool
		retainedFraction     float64
		expected             string
	}{
		"append and overwrite are reverted": {expected: "synced"},
		"oldest write is torn":              {retainedFraction: 0.6, expected: "synced" + strings.Repeat("x", 512)},
		"fsync by a later process persists": {isSyncedAfterRestart: true, expected: "SYnced" + strings.Repeat("x", 1024)},
	} {
		t.Run(name, func(t *testing.T) {
			directory, logPath := t.TempDir(), filepath.Join(t.TempDir(), "undo")
			oldPath, path := filepath.Join(directory, "old"), filepath.Join(directory, "new")
			filesystem, err := WrapFS(vfs.Default, logPath)
			require.NoError(t, err)
			file, err := filesystem.Create(oldPath, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write([]byte("synced"))
			require.NoError(t, err)
			require.NoError(t, file.SyncData())
			_, err = file.Write([]byte(strings.Repeat("x", 1024)))
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("SY"), 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			require.NoError(t, filesystem.Rename(oldPath, path))

			filesystem, err = WrapFS(vfs.Default, logPath)
			require.NoError(t, err)
			if testCase.isSyncedAfterRestart {
				file, err = filesystem.Open(path)
				require.NoError(t, err)
				require.NoError(t, file.Sync())
				require.NoError(t, file.Close())
			}

			require.NoError(t, RevertUnsyncedWrites(directory, logPath, testCase.retainedFraction))
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, testCase.expected, string(actual))
		})
	}
}

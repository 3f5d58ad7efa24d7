package localfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListingSkipsOnlyNamesThatWereRemoved(t *testing.T) {
	directoryPath := t.TempDir()
	for _, name := range []string{"plain", "removed", "recreated", "unreadable"} {
		require.NoError(t, os.WriteFile(filepath.Join(directoryPath, name), nil, 0o600))
	}
	directory, err := os.Open(directoryPath)
	require.NoError(t, err)
	defer directory.Close()
	lookupCounts := map[string]int{}
	entries, err := statEntries(directory, func(name string) (Info, error) {
		if lookupCounts[name]++; name == "removed" {
			require.NoError(t, os.Remove(filepath.Join(directoryPath, name)))
		} else if name == "plain" || name == "recreated" && lookupCounts[name] > 1 {
			return Info{Name: name}, nil
		}
		return Info{}, fs.ErrNotExist
	})
	require.NoError(t, err)
	isUnreadable := map[string]bool{}
	for _, info := range entries {
		isUnreadable[info.Name] = info.IsUnreadable()
	}
	require.Len(t, entries, 3)
	require.Equal(t, map[string]bool{"plain": false, "recreated": false, "unreadable": true}, isUnreadable)
}

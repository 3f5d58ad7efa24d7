package scanner

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// garblingFilesystem lists the entry called garbledName as an unreadable one.
type garblingFilesystem struct {
	localfs.Filesystem
	garbledName string
}

func (g *garblingFilesystem) ReadDirectory(directoryPath string) ([]localfs.Info, error) {
	entries, err := g.Filesystem.ReadDirectory(directoryPath)
	for index, info := range entries {
		if info.Name == g.garbledName {
			entries[index] = localfs.Info{Name: "??", Kind: localfs.KindSpecial}
		}
	}
	return entries, err
}

func TestUnreadableNameHoldsDeletions(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "take"), nil, 0o600))
	root, err := localfs.OpenRootForReading(directory)
	require.NoError(t, err)
	defer root.Close()
	filesystem := &garblingFilesystem{Filesystem: root}
	scanner := New(filesystem, tree.New())
	for _, test := range []struct{ garbledName, expectedPath string }{{"", ""}, {"take", "??"}, {"", ""}} {
		filesystem.garbledName = test.garbledName
		_, err := scanner.ScanChanges(&Changes{isRecursive: true})
		require.NoError(t, err)
		require.Equal(t, test.expectedPath, scanner.FindUnreadableDirectory(0))
	}
}

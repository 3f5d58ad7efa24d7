package localfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runWithEachRoot also runs the implementation of macOS and Windows, on a directory with d/f, g and .tessera/staged.
func runWithEachRoot(t *testing.T, run func(t *testing.T, root Root, directory string)) {
	for name, openRoot := range map[string]func(string) (Root, error){
		"linux":    func(directory string) (Root, error) { return OpenRoot(directory, false) },
		"portable": func(directory string) (Root, error) { return openPortableRoot(directory) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			for _, path := range []string{"d/f", "g", ".tessera/staged"} {
				require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(path)), 0o755))
				require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte(path), 0o644))
			}
			root, err := openRoot(directory)
			require.NoError(t, err)
			defer root.Close()
			run(t, root, directory)
		})
	}
}

func getError[Value any](_ Value, err error) error { return err }

func readText(t *testing.T, directory, path string) string {
	data, err := os.ReadFile(filepath.Join(directory, path))
	require.NoError(t, err)
	return string(data)
}

func TestNoOperationFollowsASymlinkOrLeavesTheRoot(t *testing.T) {
	runWithEachRoot(t, func(t *testing.T, root Root, directory string) {
		require.NoError(t, root.MakeSymlink("d", "relative"))
		require.NoError(t, root.MakeSymlink(filepath.Join(directory, "d"), "absolute"))
		for _, link := range []string{"relative", "absolute", "../" + filepath.Base(directory) + "/d"} {
			for index, err := range []error{
				getError(root.Stat(link + "/f")), getError(root.ReadDirectory(link)), getError(root.Open(link + "/f")),
				getError(root.OpenWritable(link + "/new")), root.MakeDirectory(link + "/new"), root.MakeSymlink("x", link+"/new"),
				root.MakeHardLink("g", link+"/new"), root.Rename("g", link+"/new"), root.Rename(link+"/f", "new"),
				root.Exchange(".tessera/staged", link+"/f"), root.SetModifiedTime(link+"/f", 0), root.SetPermissions(link+"/f", 0),
				root.RemoveFile(link + "/f"), root.RemoveDirectory(link),
			} {
				assert.Error(t, err, "operation %d through %q", index, link)
			}
		}
		assert.Equal(t, "d/f", readText(t, directory, "d/f"))
	})
}

func TestRenameNeverReplacesAndExchangeKeepsBothFiles(t *testing.T) {
	runWithEachRoot(t, func(t *testing.T, root Root, directory string) {
		require.ErrorIs(t, root.Rename(".tessera/staged", "g"), fs.ErrExist)
		before, err := root.Stat("g")
		require.NoError(t, err)
		require.NoError(t, root.Exchange(".tessera/staged", "g"))
		assert.Equal(t, ".tessera/staged", readText(t, directory, "g"))
		displaced, err := root.Stat(".tessera/staged")
		require.NoError(t, err)
		assert.True(t, displaced.MatchesAfterRename(before))
		assert.ErrorIs(t, getError(StatExpected(root, "g", before.Fingerprint())), ErrChanged)
	})
}

func TestListingsAndOpenFilesHaveTheSameFingerprint(t *testing.T) {
	runWithEachRoot(t, func(t *testing.T, root Root, _ string) {
		entries, err := root.ReadDirectory("d")
		require.NoError(t, err)
		file, err := root.Open("d/f")
		require.NoError(t, err)
		defer file.Close()
		info, err := file.Stat()
		require.NoError(t, err)
		assert.Equal(t, entries[0].Fingerprint(), info.Fingerprint())
	})
}

package localfs

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The flags of renameat2 stand in for those of renameatx_np, which macOS passes to the same function.
func TestRenameInParentsExchangesAndStaysInTheRoot(t *testing.T) {
	root, err := openPortableRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	renameWithFlags := func(oldPath, newPath string, flags uint) error {
		return root.renameInParents(oldPath, newPath, func(oldParent int, oldName string, newParent int, newName string) error {
			return unix.Renameat2(oldParent, oldName, newParent, newName, flags)
		})
	}
	require.NoError(t, errors.Join(root.MakeDirectory("job"), root.MakeSymlink("job", "link"),
		root.root.WriteFile("job/cut", []byte("r1"), 0o600), root.root.WriteFile("staged", []byte("r2"), 0o600)))
	require.ErrorIs(t, renameWithFlags("staged", "job/cut", unix.RENAME_NOREPLACE), fs.ErrExist)
	require.True(t, IsAbsent(renameWithFlags("staged", "link/cut", unix.RENAME_EXCHANGE)))
	require.Error(t, renameWithFlags("staged", "../outside", unix.RENAME_NOREPLACE))
	require.NoError(t, renameWithFlags("staged", "job/cut", unix.RENAME_EXCHANGE))
	for filePath, expected := range map[string]string{"job/cut": "r2", "staged": "r1"} {
		data, err := root.root.ReadFile(filePath)
		require.NoError(t, err)
		require.Equal(t, expected, string(data))
	}
}

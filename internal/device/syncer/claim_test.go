package syncer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateIsDiscardedOnlyWithoutItsBinding(t *testing.T) {
	root := t.TempDir()
	directory := Directory{Path: root, Binding: Binding{Namespace: 1}}
	statePath := directory.getStatePath(databaseName)
	claimDirectory := func() {
		require.NoError(t, os.MkdirAll(statePath, 0o700))
		lock, err := (&supervisor{directory: directory}).claimDirectory()
		require.NoError(t, err)
		require.NoError(t, lock.Close())
	}
	claimDirectory()
	require.NoDirExists(t, statePath)
	claimDirectory()
	require.DirExists(t, statePath)
	require.NoError(t, os.Truncate(directory.getStatePath(bindingName), 0))
	_, err := ReadBinding(root)
	require.ErrorIs(t, err, ErrNotSynced)
}

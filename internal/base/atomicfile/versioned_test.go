package atomicfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionIsCheckedBeforeOtherFields(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file.json")
	var value struct{ Name string }
	require.ErrorIs(t, ReadVersionedJSON(path, 1, &value), os.ErrNotExist)

	require.NoError(t, WriteJSON(path, map[string]any{"format_version": 2, "name": []string{"a"}}))
	err := ReadVersionedJSON(path, 1, &value)
	require.ErrorIs(t, err, ErrUnsupportedFormat)
	require.ErrorContains(t, err, "has format version 2, and this release reads version 1")

	require.NoError(t, WriteJSON(path, map[string]any{"format_version": 1, "name": "a"}))
	require.NoError(t, ReadVersionedJSON(path, 1, &value))
	require.Equal(t, "a", value.Name)
}

package repository

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

// productionPasswordKey is initialized before TestMain replaces derivePasswordKey.
var productionPasswordKey = derivePasswordKey

// TestFixtureOfVersion1OpensWhole reads the repository that TestWriteRepositoryFixture of test/backup wrote.
func TestFixtureOfVersion1OpensWhole(t *testing.T) {
	defer func(fast func(string, []byte) []byte) { derivePasswordKey = fast }(derivePasswordKey)
	derivePasswordKey = productionPasswordKey
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version-1")))
	store, err := objectstore.Open(directory, nil)
	require.NoError(t, err)
	opened, err := Open(t.Context(), store, "correct horse")
	require.NoError(t, err)
	report, err := opened.Verify(t.Context(), VerifyOptions{}, new(Progress))
	require.NoError(t, err)
	require.False(t, report.IsDamaged)
	require.Len(t, report.Points, 3)
	require.Len(t, report.DamagedObjects, 1, "a deleted pack is recorded and replaced")
	point, err := opened.OpenPoint(t.Context(), "")
	require.NoError(t, err)
	require.EqualValues(t, 1, point.PurgedBlockCount)
	content, err := point.OpenContent(t.Context())
	require.NoError(t, err)
	defer content.Close()
	destination := &memoryDestination{blocks: map[block.Ref][]byte{}}
	_, _, err = content.CopyBlocks(t.Context(), destination, new(Progress))
	require.NoError(t, err)
	require.Len(t, destination.blocks, int(point.BlockCount-point.PurgedBlockCount))
}

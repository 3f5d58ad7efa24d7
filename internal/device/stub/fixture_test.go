package stub

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// The layout follows the fields of localfs.Placeholder, so a change there would misread every stored stub.
func TestStubOfVersion1KeepsItsMeaning(t *testing.T) {
	stored, err := os.ReadFile("testdata/version-1.stub")
	require.NoError(t, err)
	key := secretKey{7}
	expected := localfs.Placeholder{Namespace: 1, HistoryKey: 2, FileID: 3, Revision: 4, ContentID: block.Hash{5}, Size: 6}
	require.Equal(t, &expected, key.decodeStub(stored))
	require.Equal(t, stored, key.encodeStub(expected))
}

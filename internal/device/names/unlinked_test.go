package names

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHiddenNamesOfDeletedOpenFilesAreNotSynced(t *testing.T) {
	for name, expected := range map[string]bool{".fuse_hidden0000000200000001": true, ".nfs000000000012abcd00000001": true, ".nfs": false, ".nfs-notes": false} {
		require.Equal(t, expected, IsDeviceLocal(name), name)
	}
}

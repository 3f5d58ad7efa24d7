package localfs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each system call allocates its path, so the allocations count them without a clock.
func TestCostOfAPathIsLinearInItsDepth(t *testing.T) {
	root, err := openPortableRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	countAllocations := func(depth int) float64 {
		directoryPath := strings.Repeat("d/", depth-1) + "d"
		require.NoError(t, root.root.MkdirAll(directoryPath, 0o700))
		return testing.AllocsPerRun(1, func() { require.NoError(t, root.SyncDirectory(directoryPath)) })
	}
	require.LessOrEqual(t, countAllocations(64), 6*countAllocations(16))
}

package accesswatch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/readbase"
)

func TestBasisFileOfRsyncCountsAsRead(t *testing.T) {
	root, tracker := startTracker(t)
	basis, err := os.Open(filepath.Join(root, "f"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(root, ".f.Ab12Cd"), []byte("r2"), 0o600))
	require.NoError(t, basis.Close())
	require.Contains(t, tracker.TakeEvents(), readbase.Event{Kind: readbase.Read, DirectoryIdentity: 1, Name: "f"})
}

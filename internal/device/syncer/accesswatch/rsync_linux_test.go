package accesswatch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/readbase"
)

func TestBasisFileOfRsyncCountsAsReadOnlyAfterAnAccess(t *testing.T) {
	for _, testCase := range []struct {
		temporaryName string
		isAccessed    bool
		expectedKinds []readbase.EventKind
	}{
		{".f.Ab12Cd", false, []readbase.EventKind{readbase.Written}},
		{".f.Ab12Cd", true, []readbase.EventKind{readbase.Read, readbase.Written}},
		{"f.tmp", false, []readbase.EventKind{readbase.Read, readbase.Written}}, // Another program may have mapped the file.
	} {
		root, tracker := startTracker(t)
		basis, err := os.Open(filepath.Join(root, "f"))
		require.NoError(t, err)
		temporaryPath := filepath.Join(root, testCase.temporaryName)
		require.NoError(t, os.WriteFile(temporaryPath, []byte("r2"), 0o600))
		if testCase.isAccessed {
			_, err = basis.Read(make([]byte, 1))
			require.NoError(t, err)
		}
		require.NoError(t, basis.Close())
		require.NoError(t, os.Rename(temporaryPath, basis.Name()))
		require.Equal(t, testCase.expectedKinds, takeContentEvents(tracker), "%+v", testCase)
	}
}

package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestCheckpointWithoutAPlanIsReplacedUnlessItHoldsOtherFiles(t *testing.T) {
	for name, isReplaced := range map[string]bool{"1f-2.group": true, ".tessera-ABC234.tmp": true, "notes.txt": false} {
		download := Download{Path: filepath.Join(t.TempDir(), "metadata.backup")}
		path := filepath.Join(download.GetCheckpointDirectory(), name)
		require.NoError(t, os.Mkdir(download.GetCheckpointDirectory(), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		if _, err := download.loadPlan(api.BackupPlan{}, true); isReplaced {
			require.NoError(t, err)
			require.NoFileExists(t, path)
		} else {
			require.ErrorContains(t, err, "holds other files")
			require.FileExists(t, path)
		}
	}
}

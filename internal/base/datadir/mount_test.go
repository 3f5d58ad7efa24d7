package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

func TestNewerMountRecordIsRefused(t *testing.T) {
	recordPath := filepath.Join(t.TempDir(), "mount.json")
	require.NoError(t, os.WriteFile(recordPath, []byte(`{"format_version": 3, "mount_point": []}`), 0o600))
	require.ErrorIs(t, CheckMounted(t.TempDir(), recordPath), atomicfile.ErrUnsupportedFormat)
}

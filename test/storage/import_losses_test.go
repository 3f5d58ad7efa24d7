package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestImportUploadsLostBlocks(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3})
	card, content := t.TempDir(), testcluster.GenerateContent(1, 1000)
	require.NoError(t, os.WriteFile(filepath.Join(card, "take.mov"), content, 0o600))
	require.NoError(t, c.saveFile("take.mov", content))
	unrecorded := testcluster.GenerateContent(2, 1000)
	require.NoError(t, os.WriteFile(filepath.Join(card, "unrecorded.mov"), unrecorded, 0o600))
	require.NoError(t, c.saveFile("unrecorded.mov", unrecorded))
	c.corruptCopies(content, 3)
	require.Equal(t, 1, c.RunCLI(c.AdminToken, "fsck").ExitCode)
	c.waitForAlarm("project:take.mov")
	c.corruptCopies(unrecorded, 3)
	testcluster.WaitUntil(t, "the gateway reports the loss", func() bool {
		losses, err := c.Admin.GetLossStatus(t.Context())
		return err == nil && losses.Version != 0
	})

	result := c.RunCLI(c.AdminToken, "import", card, "project:")
	require.Zero(t, result.ExitCode, result.Stderr)
	c.WaitUntilHealthy()
	require.Zero(t, c.RunCLI(c.AdminToken, "fsck").ExitCode)
	c.requireReadable()
}

package drive

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// X193
func TestProjectThatARestoreHasLostStaysOnTheDrive(t *testing.T) {
	t.Parallel()
	cluster, backupPath := startCluster(t), filepath.Join(t.TempDir(), "backup")
	ana, _ := createDevices(t, cluster, "lost")
	result := cluster.RunCLI(cluster.AdminToken, "cluster", "backup", backupPath)
	require.Zero(t, result.ExitCode, result.Stderr)
	lost := ana.createProject("documentary")
	ana.startDrive()
	lost.writeFile("cut", "the only copy")
	lost.waitUntilSynced()
	ana.stopDrive()
	restoreCluster(t, cluster, backupPath)
	ana.startDrive()
	lost.root = fmt.Sprintf("%s (%s)", lost.root, lost.namespace)
	testcluster.WaitUntil(t, "status names the lost project", func() bool {
		return strings.Contains(testcluster.RunCommand(t, ana.newCommand("status", lost.root)).Stdout, "only copy")
	})
	require.Equal(t, "the only copy", lost.readFile("cut"))
}

package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRunningSyncCommitsEditOnTopOfRestoredRevision(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	process := f.NewCommand(f.alice.Token, "sync", f.namespace.String(), directory)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	readRemoteFile := func() string {
		content, _ := f.alice.ReadFile(t.Context(), f.namespace, "file", 0)
		return string(content)
	}
	saveFile := func(content string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), []byte(content), 0o600))
		testcluster.WaitUntil(t, "the save is committed", func() bool { return readRemoteFile() == content })
	}
	saveFile("backed up")
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	saveFile("edited")

	f.emptyMetadataNodes()
	f.restoreCluster()
	testcluster.WaitUntil(t, "the client has committed to the new history", func() bool {
		listing, err := f.alice.ListPage(t.Context(), f.namespace, client.Tree, client.Query{})
		return err == nil && listing.Seq > 1
	})
	require.Equal(t, "edited", readRemoteFile())
}

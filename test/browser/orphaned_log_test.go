//go:build browser

package browser

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestUploadBesideAnOrphanedLogNamesIt(t *testing.T) {
	p := startFixture(t, localcluster.Options{}).openProject(t, "Catalogs")
	p.writeRemoteFile("shots.db", 0, "SQLite format 3\x00first")
	p.writeRemoteFile("shots.db-wal", 0, "log")
	p.deleteRemoteEntry("shots.db")
	p.waitForText("shots.db-wal")
	localPath := filepath.Join(t.TempDir(), "shots.db")
	require.NoError(t, os.WriteFile(localPath, []byte("SQLite format 3\x00second"), 0o600))
	p.pickFiles(localPath)
	p.waitForText(`the log "shots.db-wal"`)
	require.Equal(t, []string{"shots.db-wal"}, p.listRemotePaths(""))
}

//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestUndeletedDatabaseHasItsLog(t *testing.T) {
	p := startFixture(t, localcluster.Options{}).openProject(t, "Catalogs")
	logRevision := p.writeRemoteFile("job/cat.db-wal", 0, "transactions")
	revision := p.writeRemoteFile("job/cat.db", 0, "SQLite format 3\x00")
	p.applyOperations(p.bob,
		api.Operation{Op: api.OpDelete, Path: "job/cat.db-wal", BaseRevision: logRevision}, api.Operation{Op: api.OpDelete, Path: "job/cat.db", BaseRevision: revision})
	p.moveRemoteFile(p.bob, "job", "renamed", 0)
	p.openTab("deleted")
	p.activateControl("Restore renamed/cat.db")
	p.waitForText("Restored renamed/cat.db.")
	require.Equal(t, []string{"renamed/cat.db", "renamed/cat.db-wal"}, p.listRemotePaths("renamed"))
}

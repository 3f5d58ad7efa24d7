//go:build browser

package browser

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
)

func (f fixture) testRestoreOfDatabaseWithLog(t *testing.T) {
	p := f.openProject(t, "Restored catalogs")
	journalRevision := p.writeRemoteFile("cat.db-journal", 0, "first journal")
	firstRevision := p.writeRemoteFile("cat.db", 0, "SQLite format 3\x00first")
	p.writeRemoteFile("cat.db-journal", journalRevision, "second journal")
	p.writeRemoteFile("cat.db", firstRevision, "second")
	p.writeRemoteFile("cat.db-wal", 0, "second log")
	p.waitForText("cat.db-wal")
	p.activateControl("cat.db")
	p.activateControl(fmt.Sprint("Restore revision ", firstRevision))
	p.waitForText("Restored revision")
	actual := map[string]string{}
	for file, err := range p.bob.List(t.Context(), p.namespace, client.Children, client.Query{}) {
		require.NoError(t, err)
		actual[file.Path] = p.readRemoteFile(file.Path)
	}
	require.Equal(t, map[string]string{"cat.db": "SQLite format 3\x00first", "cat.db-journal": "first journal"}, actual)
}

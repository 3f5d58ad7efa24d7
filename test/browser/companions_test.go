//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func (f fixture) testConflictOfDatabaseWithLog(t *testing.T) {
	p := f.openProject(t, "Catalogs")
	p.openTab("conflicts")
	for choice, expected := range map[string]map[string]string{
		"Keep original": {"cat.db": "SQLite format 3\x00original", "cat.db-journal": "original journal"},
		"Keep copy":     {"cat.db": "", "cat.db-wal": "copy log"},
	} {
		p.writeRemoteFile(choice+"/cat.db", 0, "SQLite format 3\x00original")
		p.writeRemoteFile(choice+"/cat.db-journal", 0, "original journal")
		p.writeRemoteFile(choice+"/copy.db-wal", 0, "copy log")
		original, err := p.bob.Stat(t.Context(), p.namespace, client.Query{Path: choice + "/cat.db"})
		require.NoError(t, err)
		_, err = p.bob.Apply(t.Context(), p.namespace, api.Operation{Op: api.OpPut, Path: choice + "/copy.db", ConflictOf: original.FileID})
		require.NoError(t, err)

		p.activateControl(choice)
		p.waitForText("No unresolved conflicts")
		actual := map[string]string{}
		for file, err := range p.bob.List(t.Context(), p.namespace, client.Children, client.Query{Path: choice}) {
			require.NoError(t, err)
			actual[file.Path[len(choice)+1:]] = p.readRemoteFile(file.Path)
		}
		require.Equal(t, expected, actual, choice)
	}
}

package sync

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

const createDatabaseScript = `printf 'SQLite format 3\0 pages' > catalog.db; echo log > catalog.db-wal; echo text > notes; echo text > notes-journal`

// listPathsAtSeq returns the paths beneath directoryPath as of seq.
func (d *device) listPathsAtSeq(namespace api.NamespaceID, directoryPath string, seq api.Seq) (paths []string) {
	for file, err := range d.List(d.t.Context(), namespace, client.Tree, client.Query{Path: directoryPath, Seq: seq}) {
		require.NoError(d.t, err)
		paths = append(paths, strings.TrimPrefix(file.Path, directoryPath+"/"))
	}
	return paths
}

func TestCopiesAndMovesKeepWholeDocuments(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"move onto an equal directory refuses the opposite move": func(t *testing.T, ana, _ *device) {
			ana.syncScript("mkdir ep1; echo r1 > ep1/render")
			archive := ana.cluster.CreateNamespace(ana.Client, "archive")
			here, there := client.Location{Namespace: ana.namespace, Path: "ep1"}, client.Location{Namespace: archive, Path: "ep1"}
			copied, err := ana.Copy(t.Context(), here, there)
			require.NoError(t, err)
			directory, err := ana.Stat(t.Context(), archive, client.Query{Path: "ep1"})
			require.NoError(t, err)
			_, err = ana.Move(t.Context(), here, there)
			require.NoError(t, err)
			_, err = ana.Apply(t.Context(), archive, api.NewDeleteOperation(directory, copied.Revision)) // The last step of the opposite move.
			require.Equal(t, api.CodeConflict, api.GetCode(err))
		},
		"database takes its log along": func(t *testing.T, ana, _ *device) {
			ana.syncScript(createDatabaseScript)
			archive, expected := ana.cluster.CreateNamespace(ana.Client, "archive"), []string{"catalog.db", "catalog.db-wal"}
			ana.runCLI(0, "cp", ana.formatRemote("catalog.db"), ana.formatRemote("copied/"))
			require.Equal(t, expected, ana.listPathsAtSeq(ana.namespace, "copied", 0))
			ana.runCLI(0, "mv", ana.formatRemote("catalog.db"), ana.formatRemote("renamed/"))
			ana.runCLI(0, "mv", ana.formatRemote("renamed/catalog.db"), archive.String()+":moved/")
			require.Equal(t, expected, ana.listPathsAtSeq(archive, "moved", 0))
			ana.runCLI(0, "mv", ana.formatRemote("notes"), ana.formatRemote("renamed/"))
			require.Equal(t, []string{"notes"}, ana.listPathsAtSeq(ana.namespace, "renamed", 0))
		},
		"download of a database pairs it only with its own log": func(t *testing.T, ana, ben *device) {
			ana.syncScript(createDatabaseScript)
			for range 2 {
				ben.runCLI(0, "get", ben.formatRemote("catalog.db"), ben.root)
			}
			require.Equal(t, "log\n", ben.runShell("cat catalog.db-wal; echo other > catalog.db-wal; echo other > notes-journal"))
			require.Contains(t, ben.runCLI(1, "get", ben.formatRemote("catalog.db"), filepath.Join(ben.root, "catalog.db")), "another version")
			ana.syncScript("rm catalog.db-wal")
			require.Contains(t, ben.runCLI(1, "get", ben.formatRemote("catalog.db"), ben.root), "another version")
			ben.runCLI(0, "get", ben.formatRemote("notes"), ben.root)
		},
		"versions of a package are not merged": func(t *testing.T, ana, _ *device) {
			ana.syncScript("mkdir -p more/talk.key less/talk.key; echo r1 > less/talk.key/index; cp -p less/talk.key/index more/talk.key; echo r1 > more/talk.key/image")
			seq := ana.getSeq()
			require.Contains(t, ana.runCLI(3, "cp", ana.formatRemote("more/talk.key"), ana.formatRemote("less/")), "another version")
			require.Contains(t, ana.runCLI(3, "cp", ana.formatRemote("less/talk.key"), ana.formatRemote("more/")), "another version")
			require.Equal(t, seq, ana.getSeq())
		},
		"package enters an existing directory as a whole": func(t *testing.T, ana, _ *device) {
			ana.syncScript("mkdir -p ep1/Edit.fcpbundle; for index in 1 2; do head -c 4200000 /dev/zero > ep1/Edit.fcpbundle/part$index; done")
			archive := ana.cluster.CreateNamespace(ana.Client, "archive")
			first, err := ana.WriteFile(t.Context(), archive, "ep1/notes", 0, nil)
			require.NoError(t, err)
			copied, err := ana.Copy(t.Context(), client.Location{Namespace: ana.namespace, Path: "ep1"}, client.Location{Namespace: archive, Path: "ep1"})
			require.NoError(t, err)
			for seq := first.Revision; seq < copied.Revision; seq++ {
				require.NotContains(t, fmt.Sprint(ana.listPathsAtSeq(archive, "ep1", seq)), "Edit.fcpbundle")
			}
			require.Equal(t, []string{"Edit.fcpbundle", "Edit.fcpbundle/part1", "Edit.fcpbundle/part2", "notes"}, ana.listPathsAtSeq(archive, "ep1", 0))
		},
	})
}

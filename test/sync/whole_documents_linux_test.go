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

func TestFileCommandsKeepOneState(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"restore commits each document at once": func(t *testing.T, ana, _ *device) {
			ana.syncScript("mkdir -p job/a.key; cd job; echo r1 > a.key/index; echo r1 > a.key/old; echo r1 > z.db")
			pastSeq := ana.getSeq()
			ana.syncScript("cd job; echo r2 > a.key/index; rm a.key/old; echo r2 > a.key/new; echo r2 > z.db; echo r2 > z.db-wal")
			operations := make([]api.Operation, 1100)
			for index := range operations {
				operations[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprint("job/z.db frame", index)}
			}
			added, err := ana.Commit(t.Context(), ana.namespace, client.Commit{Operations: operations})
			require.NoError(t, err)
			namespace, err := ana.GetNamespace(t.Context(), ana.namespace)
			require.NoError(t, err)
			ana.runCLI(0, "restore", ana.formatRemote("job"), "--revision", fmt.Sprint(pastSeq))
			page, err := ana.ReadJournal(t.Context(), api.Cursor{Namespace: ana.namespace, Seq: added.Seq, HistoryID: namespace.HistoryID}, 10)
			require.NoError(t, err)
			var changeCounts []int
			for _, entry := range page.Entries {
				changeCounts = append(changeCounts, 0)
				for _, change := range entry.Changes {
					if !strings.Contains(change.Path, "frame") {
						changeCounts[len(changeCounts)-1]++
					}
				}
			}
			require.Equal(t, []int{0, 5}, changeCounts)
		},
		"restore to a duration ago names its seq": func(t *testing.T, ana, _ *device) {
			ana.syncScript("echo r1 > cut")
			require.Contains(t, ana.runCLI(0, "restore", ana.formatRemote("cut"), "--time", "0s"), fmt.Sprint("--revision ", ana.getSeq()))
			ana.syncScript("echo r2 > cut")
			ana.runCLI(0, "restore", ana.formatRemote("cut"), "--time", "0s")
		},
		"refused restore does not block its duration": func(t *testing.T, ana, ben *device) {
			ana.syncScript("echo r1 > cut")
			ana.runCLI(1, "restore", ana.formatRemote("cut"), "--time", "0s", "--device", "mistyped")
			ben.syncScript("echo r1 > other")
			require.Contains(t, ana.runCLI(0, "restore", ana.formatRemote("cut"), "--time", "0s"), "Restored")
		},
		"restore returns a directory whose name a file of a group has taken": func(t *testing.T, ana, _ *device) {
			ana.syncScript("mkdir -p job/travel; echo r1 > job/travel/ticket; echo r1 > job/travel-journal")
			pastSeq := ana.getSeq()
			ana.syncScript("cd job; rm -r travel; echo r2 > travel; echo r2 > travel-journal")
			ana.runCLI(0, "restore", ana.formatRemote("job"), "--revision", fmt.Sprint(pastSeq))
			require.True(t, ana.hasRemoteEntry("job/travel/ticket"))
		},
		"download does not mix a package or a database": func(t *testing.T, ana, ben *device) {
			ana.syncScript(`mkdir talk.key data; echo r1 > talk.key/old; printf 'SQLite format 3\0 pages' > data/catalog.db; echo text > data/notes`)
			pastSeq, talk, data := ana.getSeq(), filepath.Join(ben.root, "talk"), filepath.Join(ben.root, "data")
			ben.runCLI(0, "get", "-r", ben.formatRemote("talk.key"), talk)
			ben.runCLI(0, "get", "-r", ben.formatRemote("data"), data)
			ben.runShell(": > data/catalog.db-wal; echo text > data/notes-journal")
			ben.runCLI(0, "get", "-r", ben.formatRemote("data"), data)
			ben.runShell("rm data/catalog.db-wal")
			ana.syncScript("rm talk.key/old; echo r2 > talk.key/new; echo r2 > data/catalog.db-wal")
			require.Contains(t, ben.runCLI(1, "get", "-r", ben.formatRemote("talk.key"), talk), "another version")
			ben.runCLI(0, "get", "-r", ben.formatRemote("data"), data)
			require.Contains(t, ben.runCLI(1, "get", "-r", ben.formatRemote("data"), data, "--revision", fmt.Sprint(pastSeq)), "another version")
		},
		"resolve of a synced directory undoes its restored backup": func(t *testing.T, ana, ben *device) {
			ana.syncScript("echo v1 > cut; echo notes > notes")
			ben.syncScript("true")
			ben.runShell("mkdir ../backup; cp cut notes ../backup")
			ana.syncScript("echo 'edit by ana' > cut")
			ben.syncScript("true")
			ben.syncScript("cp ../backup/* .")
			ana.syncOnce(0)
			ana.runCLI(1, "resolve", ana.root, "--keep", "superseded")
			ben.runCLI(2, "resolve", ben.formatRemote(""), "--keep", "superseded")
			ben.runCLI(0, "resolve", ben.root, "--keep", "superseded")
			ben.syncOnce(0)
			require.Equal(t, "edit by ana\n", ben.runShell("cat cut"))
		},
	})
}

func (d *device) formatRemote(remotePath string) string {
	return d.namespace.String() + ":" + remotePath
}

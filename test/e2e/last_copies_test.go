package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestDeviceRestoreKeepsLastCopies(t *testing.T) {
	cluster := startFixture(t, localcluster.Options{}).Cluster
	bob := cluster.CreateDevice("bob", "laptop")
	identity, err := cluster.Admin.GetIdentity(t.Context())
	require.NoError(t, err)
	writeAsBob := func(f historyFixture, path, text string) {
		_, err := bob.WriteFile(t.Context(), f.namespace, path, 0, []byte(text))
		require.NoError(f.t, err)
	}
	for name, change := range map[string]func(historyFixture) (expected map[string]string){
		"plain move": func(f historyFixture) map[string]string {
			f.moveEntry("job/inbox/cut", "job/cut.locked", 0)
			f.writeText("job/cut.locked", "encrypted")
			f.runAsAdmin(0, "cp", f.formatRemote("outside/day/mix"), f.formatRemote("job/copy"))
			return map[string]string{"job/inbox/cut": "cut", "job/cut.locked": "", "job/copy": ""}
		},
		"renamed directory": func(f historyFixture) map[string]string {
			f.moveEntry("job/inbox/cut", "job/cut", 0)
			f.runAs(bob.Token, 0, "mv", f.formatRemote("job/inbox"), f.formatRemote("job/footage"))
			return map[string]string{"job/cut": "cut"}
		},
		"reused name": func(f historyFixture) map[string]string {
			f.moveEntry("job/inbox/cut", "job/cut", 0)
			writeAsBob(f, "job/inbox/cut", "next")
			return map[string]string{"job/cut": "cut", "job/inbox/cut": "next"}
		},
		"directory from outside": func(f historyFixture) map[string]string {
			f.moveEntry("outside/day", "job/day", 0)
			return map[string]string{"job/day/mix": f.namespace.String()}
		},
		"copy and deletion": func(f historyFixture) map[string]string {
			f.runAsAdmin(0, "cp", f.formatRemote("outside/day/mix"), f.formatRemote("job/mix"))
			f.deleteEntries(f.Admin, "outside")
			return map[string]string{"job/mix": f.namespace.String()}
		},
		"other namespace": func(f historyFixture) map[string]string {
			ingest := cluster.CreateNamespace(cluster.Admin, "ingest", "bob")
			_, err := bob.WriteFile(t.Context(), ingest, "take", 0, []byte("take"))
			require.NoError(f.t, err)
			f.runAsAdmin(0, "mv", "ingest:take", f.formatRemote("job/take"))
			return map[string]string{"job/take": "take"}
		},
		"kept copy": func(f historyFixture) map[string]string {
			writeAsBob(f, "job/draft", "by bob")
			f.moveEntry("job/draft", "job/inbox/copy", f.findFile("job/inbox/cut").FileID)
			f.runAsAdmin(0, "resolve", f.formatRemote("job/inbox/copy"), "--keep", "copy")
			return map[string]string{"job/inbox/cut": "by bob"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := historyFixture{&fixture{Cluster: cluster, t: t, namespace: cluster.CreateNamespace(cluster.Admin, "history", "bob")}}
			f.writeText("outside/day/mix", f.namespace.String()) // A deletion of equal content in another case would count as a move.
			f.writeText("job/notes", "notes")
			revision := f.writeText("job/inbox/cut", "cut")
			f.writeText("job/notes", "damaged")
			expected := change(f)
			f.runAsAdmin(0, "restore", f.formatRemote("job"), "--revision", revision, "--device", identity.Device)
			f.requireText("job/notes", "notes")
			for path, text := range expected {
				if text == "" {
					require.Zero(t, f.findFile(path).FileID, path)
				} else {
					f.requireText(path, text)
				}
			}
		})
	}
}

func TestResumedMoveKeepsAFileThatWasMovedSeparately(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	archive := f.CreateNamespace(f.Admin, "archive")
	f.saveFile("job/cut", 0, 5)
	copiedSeq := f.getSeq()
	f.saveFile("job/notes", 0, 5)
	_, err := f.Admin.Move(t.Context(), client.Location{Namespace: f.namespace, Path: "job", Seq: copiedSeq}, client.Location{Namespace: archive, Path: "job"})
	require.Equal(t, api.CodeConflict, api.GetCode(err))
	f.runAsAdmin(0, "mv", "project:job/cut", "archive:job/cut")
	f.saveFile("job/cut", 0, 6)
	f.runAsAdmin(3, "mv", "project:job", "archive:job")
	f.runAsAdmin(0, "mv", "project:job/cut", "project:job/next")
	f.runAsAdmin(0, "mv", "project:job", "archive:job")
	require.Len(t, f.runAsAdmin(0, "get", "archive:job/cut", "-"), 5)
	require.Len(t, f.runAsAdmin(0, "get", "archive:job/next", "-"), 6)
}

func TestMoveKeepsItsSourceIfTheCopyLosesAFile(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	archive := f.CreateNamespace(f.Admin, "archive")
	f.saveFile("job/mix", 0, 5)
	ctx := client.WithTreeProgress(t.Context(), func(int, int) {
		for file, err := range f.Admin.List(t.Context(), archive, client.Tree, client.Query{}) {
			if require.NoError(t, err); file.Kind == api.KindFile {
				f.runAsAdmin(0, "rm", "archive:"+file.Path)
			}
		}
	})
	_, err := f.Admin.Move(ctx, client.Location{Namespace: f.namespace, Path: "job"}, client.Location{Namespace: archive, Path: "job"})
	require.Equal(t, api.CodeConflict, api.GetCode(err))
	f.runAsAdmin(0, "mv", "project:job", "archive:job")
	require.Len(t, f.runAsAdmin(0, "get", "archive:job/mix", "-"), 5)
}

func TestResumedMoveTakesWholeNewVersions(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	archive := f.CreateNamespace(f.Admin, "archive")
	for _, name := range []string{"cut", "shots.db", "shots.db-wal", "talk.key/first"} {
		f.saveFile("job/"+name, 0, 5)
	}
	const databaseHeader = "SQLite format 3\x00"
	historyFixture{f}.writeText("job/open.db", databaseHeader+strings.Repeat("1", 100))
	f.saveFile("job/open.db-wal", 0, 5)
	copiedSeq := f.getSeq()
	_, err := f.Admin.Save(t.Context(), f.namespace, client.SaveRequest{
		Path: "job/open.db", BaseRevision: copiedSeq - 1, Source: strings.NewReader(databaseHeader + strings.Repeat("2", 100)), Size: 116, KeepLogs: true,
	})
	require.NoError(t, err)
	historyFixture{f}.deleteEntries(f.Admin, "job/cut", "job/shots.db-wal", "job/talk.key/first")
	f.saveFile("job/cut", 0, 6)
	f.saveFile("job/talk.key/second", 0, 6)
	_, err = f.Admin.Move(t.Context(), client.Location{Namespace: f.namespace, Path: "job", Seq: copiedSeq}, client.Location{Namespace: archive, Path: "job"})
	require.Equal(t, api.CodeConflict, api.GetCode(err))
	f.runAsAdmin(0, "mv", "project:job", "archive:job")
	f.namespace = archive
	historyFixture{f}.requirePaths("job", "job/cut", "job/open.db", "job/open.db-wal", "job/shots.db", "job/talk.key", "job/talk.key/second")
	require.Len(t, f.runAsAdmin(0, "get", "archive:job/cut", "-"), 6)
}

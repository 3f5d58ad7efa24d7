package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestRestoreLeavesUnrelatedEntries(t *testing.T) {
	cluster := startFixture(t, localcluster.Options{}).Cluster
	bob := cluster.CreateDevice("bob", "laptop")
	identity, err := cluster.Admin.GetIdentity(t.Context())
	require.NoError(t, err)
	writeAsBob := func(f historyFixture, path string) {
		_, err := bob.WriteFile(t.Context(), f.namespace, path, f.findFile(path).Revision, []byte("by bob"))
		require.NoError(f.t, err)
	}
	for name, test := range map[string]func(historyFixture){
		"a checkpointed log stays deleted": func(f historyFixture) {
			f.writeText("job/a.db-wal", "log")
			f.writeText("job/a.db", "checkpointed")
			f.deleteEntries(f.Admin, "job/a.db-wal", "job")
			f.runAsAdmin(0, "restore", f.formatRemote("job"))
			f.requirePaths("job", "job/a.db")
		},
		"another database or package receives nothing": func(f historyFixture) {
			for _, name := range []string{"a.db", "a.db-wal", "song.logicx/old", "notes"} {
				f.writeText("job/"+name, name)
			}
			f.deleteEntries(f.Admin, "job")
			writeAsBob(f, "job/a.db")
			writeAsBob(f, "job/song.logicx/new")
			output := f.runAsAdmin(3, "restore", f.formatRemote("job"))
			f.requirePaths("job", "job/a.db", "job/notes", "job/song.logicx", "job/song.logicx/new")
			require.Contains(f.t, output, "3 left out")
		},
		"another directory's file stays deleted": func(f historyFixture) {
			f.writeText("job/budget", "")
			f.writeText("next/cut", "")
			f.deleteEntries(f.Admin, "job/budget")
			f.runAs(bob.Token, 0, "mv", f.formatRemote("job"), f.formatRemote("delivered"))
			f.runAs(bob.Token, 0, "mv", f.formatRemote("next"), f.formatRemote("job"))
			f.deleteEntries(f.Admin, "job")
			f.runAsAdmin(0, "restore", f.formatRemote("job"))
			f.requirePaths("delivered", "job", "job/cut")
		},
		"a device's rename does not hide a colleague's saves": func(f historyFixture) {
			f.writeText("job/cut", "cut")
			revision := f.writeText("job/mix", "mix")
			writeAsBob(f, "job/cut")
			writeAsBob(f, "job/notes")
			f.writeText("job/mix", "damaged")
			f.moveEntry("job", "renamed", 0)
			f.runAsAdmin(0, "restore", f.formatRemote("renamed"), "--revision", revision, "--device", identity.Device)
			f.requireText("renamed/cut", "by bob")
			f.requireText("renamed/notes", "by bob")
			f.requireText("renamed/mix", "mix")
		},
		"a save during a device's deletion returns": func(f historyFixture) {
			f.writeText("job/a", "")
			f.deleteEntries(f.Admin, "job/a")
			writeAsBob(f, "job/b")
			f.deleteEntries(f.Admin, "job")
			f.runAsAdmin(0, "restore", f.formatRemote("job"), "--device", identity.Device)
			f.requirePaths("job", "job/b")
		},
		"a replaced file is read by its own revision": func(f historyFixture) {
			f.writeText("draft", "draft")
			revision := f.writeText("final", "final")
			f.deleteEntries(f.Admin, "final")
			f.moveEntry("draft", "final", 0)
			require.Equal(f.t, "final", f.runAsAdmin(0, "get", f.formatRemote("final"), "-", "--revision", revision))
		},
	} {
		namespace := cluster.CreateNamespace(cluster.Admin, "history", "bob")
		t.Run(name, func(t *testing.T) { test(historyFixture{&fixture{Cluster: cluster, t: t, namespace: namespace}}) })
	}
}

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestUndeletionReversesOneCommitAndReportsTheRest(t *testing.T) {
	cluster := startFixture(t, localcluster.Options{}).Cluster
	for name, test := range map[string]func(historyFixture){
		"a discarded conflict copy stays deleted": func(f historyFixture) {
			f.createConflict("job/cut", "job/copy")
			f.runAsAdmin(0, "resolve", f.formatRemote("job/copy"), "--keep", "original")
			f.deleteEntries(f.Admin, "job")
			output := f.runAsAdmin(0, "restore", f.formatRemote("job"), "--json")
			f.requirePaths("job", "job/cut")
			require.Regexp(f.t, `"earlier_deletion_count": ?1\b`, output)
		},
		"the earlier deletions are offered": func(f historyFixture) {
			for _, filePath := range []string{"job/first", "job/second", "jobs/other"} {
				f.writeText(filePath, filePath)
			}
			for _, entryPath := range []string{"job/first", "jobs/other", "job"} {
				f.deleteEntries(f.Admin, entryPath)
			}
			output := f.runAsAdmin(0, "restore", f.formatRemote("job"))
			require.Contains(f.t, output, ":job/first\n")
			require.NotContains(f.t, output, "jobs/other")
		},
		"a directory with a dot is no package": func(f historyFixture) {
			f.writeText("acme.com/contract", "contract")
			f.deleteEntries(f.Admin, "acme.com")
			f.writeText("acme.com/notes", "notes")
			f.runAsAdmin(0, "restore", f.formatRemote("acme.com"))
			f.requirePaths("acme.com", "acme.com/contract", "acme.com/notes")
		},
		"another version of a package is a conflict": func(f historyFixture) {
			f.writeText("talk.key/old", "old")
			f.deleteEntries(f.Admin, "talk.key")
			f.writeText("talk.key/new", "new")
			require.Contains(f.t, f.runAsAdmin(3, "restore", f.formatRemote("talk.key")), "talk.key/old")
			f.requirePaths("talk.key", "talk.key/new")
		},
		"an entry that the deleting commit moved out is copied": func(f historyFixture) {
			f.writeText("job/audio/mix", "mix")
			move := api.Operation{Op: api.OpMove, Path: "job/audio", BaseRevision: f.getSeq(), Destination: "audio"}
			_, err := f.Admin.Apply(f.t.Context(), f.namespace, move, api.NewDeleteOperation(f.findFile("job"), f.getSeq()))
			require.NoError(f.t, err)
			f.runAsAdmin(0, "restore", f.formatRemote("job"))
			f.requirePaths("audio", "audio/mix", "job", "job/audio", "job/audio/mix")
			require.Contains(f.t, f.runAsAdmin(2, "restore", f.formatRemote("job")), "is not deleted")
		},
	} {
		namespace := cluster.CreateNamespace(cluster.Admin, "history")
		t.Run(name, func(t *testing.T) { test(historyFixture{&fixture{Cluster: cluster, t: t, namespace: namespace}}) })
	}
}

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestLogIsUndeletedOnlyBesideItsOwnDatabase(t *testing.T) {
	const signature = "SQLite format 3\x00"
	cluster := startFixture(t, localcluster.Options{}).Cluster
	f := historyFixture{&fixture{Cluster: cluster, t: t, namespace: cluster.CreateNamespace(cluster.Admin, "history")}}
	for name, laterContent := range map[string]string{"changed": signature + "checkpointed", "unchanged": signature, "text": "notes that are longer than a header"} {
		f.writeText(name, signature)
		f.writeText(name+"-wal", "log")
		f.deleteEntries(f.Admin, name+"-wal")
		f.writeText(name, laterContent)
	}
	require.Contains(t, f.runAsAdmin(3, "restore", f.formatRemote("changed-wal")), "another version")
	f.runAsAdmin(0, "restore", f.formatRemote("unchanged-wal"))
	f.runAsAdmin(0, "restore", f.formatRemote("text-wal"))
	f.requirePaths("changed", "unchanged", "unchanged-wal", "text", "text-wal")
}

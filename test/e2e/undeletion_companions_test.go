package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestUndeletionOfAFileChangesNoExistingSibling(t *testing.T) {
	cluster := startFixture(t, localcluster.Options{}).Cluster
	f := historyFixture{&fixture{Cluster: cluster, t: t, namespace: cluster.CreateNamespace(cluster.Admin, "history")}}
	for _, path := range []string{"map.shp", "map.shx", "map.dbf", "travel"} {
		f.writeText(path, "first")
	}
	f.writeText("db", "SQLite format 3\x00")
	f.deleteEntries(f.Admin, "map.shp", "map.shx", "travel", "db")
	siblingPaths := []string{"map.dbf", "travel-journal", "db-wal"}
	for _, path := range siblingPaths {
		f.writeText(path, "later")
	}
	f.runAsAdmin(0, "restore", f.formatRemote("map.shp"))
	f.runAsAdmin(0, "restore", f.formatRemote("travel"))
	require.Contains(t, f.runAsAdmin(3, "restore", f.formatRemote("db")), "db-wal")
	f.requirePaths("map.shp", "map.shx", "map.dbf", "travel", "travel-journal", "db-wal")
	for _, path := range siblingPaths {
		f.requireText(path, "later")
	}
}

func TestUndeletionOfAFileReportsACompanionThatStaysDeleted(t *testing.T) {
	cluster := startFixture(t, localcluster.Options{}).Cluster
	f := historyFixture{&fixture{Cluster: cluster, t: t, namespace: cluster.CreateNamespace(cluster.Admin, "history")}}
	f.writeText("map.shp", "first")
	f.writeText("map.dbf", "first")
	f.deleteEntries(f.Admin, "map.shp", "map.dbf")
	f.writeText("map.dbf", "later")
	require.Contains(t, f.runAsAdmin(3, "restore", f.formatRemote("map.shp")), `1 left out because another version exists, such as "map.dbf"`)
	f.requireText("map.dbf", "later")
}

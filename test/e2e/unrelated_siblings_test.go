package e2e

import (
	"testing"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestReplacementOfATextLeavesSiblingsWithTheNamesOfLogs(t *testing.T) {
	cluster := startFixture(t, localcluster.Options{}).Cluster
	f := historyFixture{&fixture{Cluster: cluster, t: t, namespace: cluster.CreateNamespace(cluster.Admin, "history")}}
	f.writeText("travel.wal", "earlier")
	revision := f.writeText("travel", "first")
	f.createConflict("travel", "copy")
	siblingPaths := []string{"travel-journal", "travel-wal", "travel.wal"}
	for _, path := range siblingPaths {
		f.writeText(path, "later")
	}
	f.runAsAdmin(0, "resolve", f.formatRemote("copy"), "--keep", "copy")
	f.requirePaths(append(siblingPaths, "travel")...)
	f.runAsAdmin(0, "restore", f.formatRemote("travel"), "--revision", revision)
	f.requireText("travel", "first")
	for _, path := range siblingPaths {
		f.requireText(path, "later")
	}
}

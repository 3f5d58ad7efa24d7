package syncsim

import (
	"fmt"
	"testing"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// TestScenariosOnCluster runs the cases that need control of the disk or the clock against a real cluster.
func TestScenariosOnCluster(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	devices := map[string]testcluster.Device{"ana": cluster.CreateDevice("ana", "laptop"), "ben": cluster.CreateDevice("ben", "laptop")}
	for _, scenarios := range []map[string]scenario{conflictScenarios, saveScenarios, damageScenarios, treeScenarios, packageScenarios, nameScenarios} {
		for name, run := range scenarios {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				namespace := cluster.CreateNamespace(cluster.Admin, name, "ana", "ben")
				run(t, newWorld(t, namespace, 2, func(user string) serverAPI { return devices[user].Client }))
			})
		}
	}
}

type scenario func(t *testing.T, w *world)

func formatCopyName(stem, user, extension string) string {
	return fmt.Sprintf("%s (conflict %s laptop 2027-01-08)%s", stem, user, extension)
}

func generateFiles(directory string, count int) snapshot {
	files := snapshot{}
	for index := range count {
		files[fmt.Sprintf("%s/%05d", directory, index)] = fmt.Sprintf("%s %0100d", directory, index)
	}
	return files
}

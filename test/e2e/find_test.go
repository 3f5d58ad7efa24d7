package e2e

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestFindFollowsASplitAndARestart(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1})
	films, stills := cluster.CreateNamespace(cluster.Admin, "films"), cluster.CreateNamespace(cluster.Admin, "stills")
	createFile := func(namespace api.NamespaceID, path string) {
		_, err := cluster.Admin.WriteFile(t.Context(), namespace, path, 0, nil)
		require.NoError(t, err)
	}
	findPaths := func(arguments ...string) (paths []string) {
		output := cluster.RunCLI(cluster.AdminToken, append([]string{"find", "--json"}, arguments...)...)
		require.Zero(t, output.ExitCode, output.Stderr)
		var matches []api.SearchMatch
		require.NoError(t, json.Unmarshal([]byte(output.Stdout), &matches))
		for _, match := range matches {
			paths = append(paths, match.NamespaceName+":"+match.Path)
		}
		return paths
	}
	createFile(films, "day1/A001_C003.mov")
	createFile(stills, "Café c003.jpg")
	require.ElementsMatch(t, []string{"films:day1/A001_C003.mov", "stills:Café c003.jpg"}, findPaths("c003"))
	require.Empty(t, findPaths("cafe", "films"))
	require.Contains(t, cluster.RunCLI(cluster.AdminToken, "find", "JPG cafe").Stdout, "stills:Café c003.jpg\n")
	require.NotZero(t, cluster.RunCLI(cluster.AdminToken, "find", "c003", "absent").ExitCode)
	require.Empty(t, cluster.RunCLI(cluster.AdminToken, "find", "day1/A001").Stdout)

	cluster.WaitUntilHealthy()
	_, err := cluster.Admin.SplitShard(t.Context(), films)
	require.NoError(t, err)
	createFile(films, "B001_C003.mov")
	expectedPaths := []string{"films:B001_C003.mov", "films:day1/A001_C003.mov"}
	require.Equal(t, expectedPaths, findPaths("c003", "films"))

	metadataNodes := cluster.ListNodes(node.RoleMetadata)
	require.NoError(t, localcluster.ForEachNode(metadataNodes, (*localcluster.Node).Kill))
	cluster.StartNodes(metadataNodes...)
	cluster.WaitUntilHealthy()
	require.ElementsMatch(t, append(expectedPaths, "stills:Café c003.jpg"), findPaths("c003"))
}

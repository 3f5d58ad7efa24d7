package operations

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestForceRecoverRefusesToReplaceAMajorityThatItsCoordinatorCannotReach(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 3})
	historyID := runJSONCommand[api.Cluster](f, "cluster", "status").HistoryID
	voters := f.ListNodes(node.RoleMetadata)
	coordinator, majority := voters[0], voters[1:]
	require.NoError(t, coordinator.Stop())
	require.NoError(t, f.saveNextFile())
	require.NoError(t, coordinator.SetConditions(fault.Conditions{BlockedAddresses: []string{majority[0].Address, majority[1].Address}}))
	require.NoError(t, coordinator.Start())
	testcluster.WaitUntil(t, "the coordinator refuses", func() bool {
		result := f.RunCLI("", slices.Concat([]string{"cluster", "force-recover", "--yes", "--assume-stopped"}, f.listDirectFlags(coordinator))...)
		require.NotContains(t, result.Stdout, "Recovered groups")
		return strings.Contains(result.Stderr, "[metadata-1 metadata-2] were running")
	})

	require.NoError(t, coordinator.SetConditions(fault.Conditions{}))
	f.WaitUntilHealthy()
	require.Equal(t, historyID, runJSONCommand[api.Cluster](f, "cluster", "status").HistoryID)
	f.verifyFiles()
}

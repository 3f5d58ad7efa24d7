package halffailed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestStatusShowsLeaderThatOnlyTheGatewayCannotReach(t *testing.T) {
	// Otherwise leadership leaves the node, which hides the error after some seconds.
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"metadata.avoid_slow_leaders": "false"}})
	gatewayAddresses := []string{cluster.ListNodes(node.RoleGateway)[0].Address}
	for _, conditions := range []fault.Conditions{
		{BlockedAddresses: gatewayAddresses},
		{Links: []fault.LinkConditions{{Addresses: gatewayAddresses, Delay: 2 * time.Second}}},
	} {
		cluster.WaitUntilHealthy()
		before, err := cluster.Admin.GetCluster(t.Context())
		require.NoError(t, err)
		impaired := cluster.FindNode(before.Groups[0].Leader)
		require.NoError(t, impaired.SetConditions(conditions))
		// The first replies may precede the fault, and a loaded machine may hold an election during any one.
		correctCount := 0
		testcluster.WaitUntil(t, "consecutive statuses are current and show the impaired node as a voter of each group", func() bool {
			status, err := cluster.Admin.GetCluster(t.Context())
			if correctCount++; err != nil || status.IsStale ||
				slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmNoQuorum }) ||
				slices.ContainsFunc(status.Groups, func(group api.Group) bool { return !slices.Contains(group.CurrentVoters, impaired.ID) }) {
				correctCount = 0
			}
			time.Sleep(200 * time.Millisecond)
			return correctCount == 5
		})
		require.NoError(t, impaired.SetConditions(fault.Conditions{}))
	}
}

package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestNodeThatOpensItsStoreSlowlyKeepsItsPartitions(t *testing.T) {
	c := startCluster(t, localcluster.Options{PartitionCount: 32})
	c.saveFile("render.mov", 0, 300)
	before, err := c.Admin.ListPartitions(t.Context())
	require.NoError(t, err)
	slow := c.FindNode("storage-0")
	require.NoError(t, slow.Kill())
	require.NoError(t, slow.SetConditions(fault.Conditions{ReadDelay: 25 * time.Second}))
	require.NoError(t, slow.Start())
	var downTime time.Time
	c.waitForStatus("the node has been down for twice the out delay", func(status api.Cluster) bool {
		listed := status.Nodes[slices.IndexFunc(status.Nodes, func(listed api.Node) bool { return listed.ID == slow.ID })]
		require.NotEqual(t, "out", listed.State)
		if downTime.IsZero() && listed.State == "down" && listed.IsOpening {
			downTime = time.Now()
		}
		return !downTime.IsZero() && time.Since(downTime) > 4*time.Second
	})
	require.Contains(t, c.RunCLI(c.AdminToken, "cluster", "status").Stdout, "down, opening")
	c.saveFile("meanwhile", 0, 10)
	require.NoError(t, slow.SetConditions(fault.Conditions{}))
	c.WaitUntilHealthy()
	after, err := c.Admin.ListPartitions(t.Context())
	require.NoError(t, err)
	for index, partition := range after {
		require.Equal(t, before[index].Members, partition.Members)
	}
	c.requireIntact()
}

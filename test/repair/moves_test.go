package repair

import (
	"flag"
	"io"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var runsLargestTable = flag.Bool("largest-table", false, "run the test with 65,536 partitions, which takes a minute on ten cores")

func (c *cluster) readGatewayMetrics() string {
	response, err := http.Get("http://" + c.ListNodes(node.RoleGateway)[0].MonitoringAddress + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(body)
}

func TestEditDuringARebalanceCopiesNoEarlierBlock(t *testing.T) {
	// A pin also copies a block to a standby if a member answers after the hedge delay.
	settings := map[string]string{"storage.min_hedge_delay": "10s"}
	maps.Copy(settings, slowRepair)
	c := startCluster(t, localcluster.Options{PartitionCount: 32, Settings: settings})
	saved := c.saveFile("render.mov", 0, 2000)
	added, err := c.AddNode(t.Context(), node.RoleStorage, "")
	require.NoError(t, err)
	c.waitForBacklog()
	content := saved.generateContent()
	editUntil := func(description string, condition func(api.Cluster) bool) {
		c.waitForStatus(description, func(status api.Cluster) bool {
			content[0]++
			result, err := c.Admin.WriteFile(t.Context(), c.namespace, saved.path, saved.seq, content)
			require.NoError(t, err)
			saved.seq = result.Revision
			return condition(status)
		})
	}
	editUntil("status shows the moves", func(status api.Cluster) bool {
		return status.Healthy && status.Rebalance.MovingPartitions > 0 && status.Rebalance.PendingBytes > 0
	})
	c.resetRepairRate()
	editUntil("the moves have ended", func(status api.Cluster) bool { return status.Healthy && status.Rebalance == api.RebalanceProgress{} })
	require.Contains(t, c.readGatewayMetrics(), "\ntessera_block_pin_copies_total 0\n")

	partitions, err := c.Admin.ListPartitions(t.Context())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(partitions, func(partition api.Partition) bool { return slices.Contains(partition.Members, added.ID) }))
	c.requireIntact()
}

func TestLargestTableStartsAndSurvivesTheFailureOfADomain(t *testing.T) {
	if !*runsLargestTable {
		t.Skip("pass -largest-table: ten storage nodes each reconcile 20,000 partitions three times")
	}
	startTime := time.Now()
	started := testcluster.Start(t, localcluster.Options{StorageNodeCount: 10, DomainCount: 5, PartitionCount: 65536})
	c := &cluster{Cluster: started, t: t, namespace: started.CreateNamespace(started.Admin, "project")}
	c.saveFile("before", 0, 1)
	t.Logf("the first save was acknowledged after %s", time.Since(startTime))
	c.WaitUntilHealthy()
	t.Logf("healthy after %s", time.Since(startTime))
	var latencies []time.Duration
	stopWriter := c.repeatInBackground(func(int) {
		saveTime := time.Now()
		c.saveFile(saveTime.Format(time.RFC3339Nano), 0, 1)
		latencies = append(latencies, time.Since(saveTime))
	})
	for _, storageNode := range c.ListNodes(node.RoleStorage) {
		if storageNode.Domain == "rack-0" {
			require.NoError(t, storageNode.Kill())
		}
	}
	c.waitForStatus("both nodes are down", func(status api.Cluster) bool {
		return len(slices.DeleteFunc(status.Nodes, func(listed api.Node) bool { return listed.State == "up" })) == 2
	})
	c.updateSetting("repair.out_delay", "2s")
	c.WaitUntilHealthy()
	stopWriter()
	slices.Sort(latencies)
	t.Logf("healthy after %s; %d saves, p99 %s, slowest %s", time.Since(startTime), len(latencies), latencies[len(latencies)*99/100], latencies[len(latencies)-1])
	c.requireIntact()
}

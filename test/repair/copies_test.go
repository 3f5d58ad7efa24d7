package repair

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func hasAlarm(status api.Cluster, kind api.AlarmKind, text string) bool {
	return slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return alarm.Kind == kind && strings.Contains(alarm.Message, text) })
}

func hasState(status api.Cluster, nodeID, state string) bool {
	return slices.ContainsFunc(status.Nodes, func(listed api.Node) bool { return listed.ID == nodeID && listed.State == state })
}

func (c *cluster) listMembers(partition int) (members []*localcluster.Node) {
	partitions, err := c.Admin.ListPartitions(c.t.Context())
	require.NoError(c.t, err)
	for _, nodeID := range partitions[partition].Members {
		members = append(members, c.FindNode(nodeID))
	}
	return members
}

// requireIncomplete waits until the members have merged every live holder, and checks what the cluster
// then reports about the stopped node, which has the only copy of some blocks.
func (c *cluster) requireIncomplete(stopped *localcluster.Node) {
	c.waitUntilOut(stopped.ID)
	testcluster.WaitUntil(c.t, "every partition is reconciled without "+stopped.ID, func() bool {
		partitions, err := c.Admin.ListPartitions(c.t.Context())
		return err == nil && !slices.ContainsFunc(partitions, func(partition api.Partition) bool {
			return len(partition.Reconciled) < 3 || slices.Contains(partition.Members, stopped.ID)
		})
	})
	c.waitForStatus("a current status is available", func(status api.Cluster) bool {
		require.False(c.t, status.Healthy)
		require.True(c.t, hasAlarm(status, api.AlarmIncomplete, stopped.ID+" (unreachable)"), "%+v", status.Alarms)
		return true
	})
	refusal := c.RunCLI(c.AdminToken, "node", "remove", stopped.ID)
	require.Equal(c.t, 1, refusal.ExitCode, refusal.Stdout)
	require.Contains(c.t, refusal.Stderr, "last copy")
}

func TestLastCopyOnAStoppedNodeIsReportedAndImportedAfterAForcedRemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 10, PartitionCount: 8})
	c.saveFile("render.mov", 0, 400)
	c.waitForThreeCopies()
	members := c.listMembers(0)
	require.NoError(t, localcluster.ForEachNode(members, (*localcluster.Node).Kill))
	require.NoError(t, localcluster.ForEachNode(members[:2], (*localcluster.Node).Wipe))
	stopped := members[2]
	c.requireIncomplete(stopped)

	require.Zero(t, c.RunCLI(c.AdminToken, "node", "remove", "--force", stopped.ID).ExitCode)
	c.waitForStatus("the alarm names the removed node", func(status api.Cluster) bool {
		require.False(t, status.Healthy)
		return hasAlarm(status, api.AlarmIncomplete, stopped.ID+" (removed")
	})
	require.Contains(t, c.RunCLI(c.AdminToken, "node", "import", members[0].ID).Stderr, "not removed")
	require.Zero(t, c.RunCLI(c.AdminToken, "node", "import", stopped.ID).ExitCode)
	c.StartNodes(stopped)
	require.Zero(t, c.RunCLI(c.AdminToken, "node", "remove", stopped.ID).ExitCode)
	require.NoError(t, stopped.Wipe())
	c.WaitUntilHealthy()
	c.requireIntact()
}

func TestEmptyAndOldDisksDoNotCountAsCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 10, PartitionCount: 8})
	members, oldDisk := c.listMembers(0), t.TempDir()
	emptied, rolledBack, stopped := members[0], members[1], members[2]
	require.NoError(t, rolledBack.Kill())
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(rolledBack.DataDirectory)))
	c.StartNodes(rolledBack)
	c.WaitUntilHealthy()
	c.saveFile("render.mov", 0, 400)
	c.waitForThreeCopies()

	require.NoError(t, localcluster.ForEachNode(members, (*localcluster.Node).Kill))
	require.NoError(t, localcluster.ForEachNode(members[:2], (*localcluster.Node).Wipe))
	require.NoError(t, os.CopyFS(rolledBack.DataDirectory, os.DirFS(oldDisk)))
	c.StartNodes(emptied, rolledBack)
	c.requireIncomplete(stopped)
	c.StartNodes(stopped)
	c.WaitUntilHealthy()
	c.requireIntact()
}

func TestOutDelayContinuesAcrossElections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Settings: map[string]string{"repair.out_delay": "10s"}})
	dead := c.ListNodes(node.RoleStorage)[0]
	require.NoError(t, dead.Kill())
	var restartTime time.Time
	c.waitForStatus(dead.ID+" is out", func(status api.Cluster) bool {
		if hasState(status, dead.ID, "down") && status.Groups[0].Healthy && time.Since(restartTime) >= 5*time.Second {
			c.restartNode(c.FindNode(status.Groups[0].Leader))
			restartTime = time.Now()
		}
		return hasState(status, dead.ID, "out")
	})
}

func TestNodesThatSendHeartbeatsButServeNothingAreNamedAndReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 7, PartitionCount: 16})
	c.saveFile("render.mov", 0, 400)
	crashing, unreachable := c.ListNodes(node.RoleStorage)[0], c.ListNodes(node.RoleStorage)[1]

	// This listener reserves the advertised port, and closes every connection.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connection.Close()
		}
	}()
	require.NoError(t, unreachable.Kill())
	command := unreachable.Command
	unreachable.Command = append(slices.Clone(command), "--advertise", listener.Addr().String())
	c.StartNodes(unreachable)
	stopCrashes := c.repeatInBackground(func(int) {
		assert.NoError(t, crashing.Kill())
		assert.NoError(t, crashing.Start())
		assert.NoError(t, crashing.WaitUntilReady(t.Context()))
	})
	c.waitForStatus("both nodes are named and replaced", func(status api.Cluster) bool {
		return status.Healthy && hasState(status, crashing.ID, "out") && hasState(status, unreachable.ID, "out") &&
			hasAlarm(status, api.AlarmNodeFault, crashing.ID+" is out because its process started") &&
			hasAlarm(status, api.AlarmNodeFault, unreachable.ID+" is out because its peers cannot use it")
	})
	require.Equal(t, 3, c.countFewestCopies(crashing, unreachable))

	stopCrashes()
	unreachable.Command = command
	c.restartNode(unreachable)
	c.waitForStatus("both nodes are in service", func(status api.Cluster) bool {
		return status.Healthy && len(status.Alarms) == 0 && hasState(status, crashing.ID, "up") && hasState(status, unreachable.ID, "up")
	})
	c.requireIntact()
}

// countFewestCopies returns the lowest number of domains, without the excluded nodes, whose disks hold a saved block.
func (c *cluster) countFewestCopies(excluded ...*localcluster.Node) int {
	domains := make(map[block.Hash][]string)
	c.visitRecords(func(holder *localcluster.Node, _ *os.File, hash block.Hash, _ int64) {
		if !slices.Contains(excluded, holder) && !slices.Contains(domains[hash], holder.Domain) {
			domains[hash] = append(domains[hash], holder.Domain)
		}
	})
	fewest := 3
	for _, saved := range c.revisions {
		for data := range slices.Chunk(saved.generateContent(), blockSize) {
			fewest = min(fewest, len(domains[block.Sum(data)]))
		}
	}
	return fewest
}

func TestLastCopiesAreRepairedWhileAWholeDomainIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 9, DomainCount: 3, PartitionCount: 16})
	c.saveFile("render.mov", 0, 400)
	c.waitForThreeCopies()
	members := c.listMembers(0)
	stopped := slices.DeleteFunc(c.ListNodes(node.RoleStorage), func(other *localcluster.Node) bool {
		return other.Domain != members[0].Domain && other != members[1]
	})
	require.NoError(t, localcluster.ForEachNode(stopped, (*localcluster.Node).Kill))
	c.waitForStatus("every block has two copies", func(status api.Cluster) bool {
		return hasAlarm(status, api.AlarmMassFailure, "") && status.Partitions.Critical == 0
	})
	require.Equal(t, 2, c.countFewestCopies(stopped...))
	c.waitForStatus("no node is out", func(status api.Cluster) bool {
		return !slices.ContainsFunc(stopped, func(other *localcluster.Node) bool { return !hasState(status, other.ID, "down") })
	})
}

func TestIncompletePartitionWithoutAMissingBlockBecomesHealthyUnaided(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 10, PartitionCount: 1})
	c.saveFile("render.mov", 0, 400)
	c.waitForThreeCopies()
	partitions, err := c.Admin.ListPartitions(t.Context())
	require.NoError(t, err)
	destroyed := []*localcluster.Node{c.FindNode(partitions[0].Members[0])}
	for _, nodeID := range partitions[0].Standbys {
		destroyed = append(destroyed, c.FindNode(nodeID))
	}
	require.NoError(t, localcluster.ForEachNode(destroyed, (*localcluster.Node).Wipe))
	c.waitForStatus("the partition is incomplete", func(status api.Cluster) bool { return status.Partitions.Incomplete == 1 })
	c.WaitUntilHealthy()
	c.requireIntact()
}

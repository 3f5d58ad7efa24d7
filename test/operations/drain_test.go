package operations

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// startSlowRepairFixture returns a cluster in which a drain needs minutes, until repair.max_rate is reset.
func startSlowRepairFixture(t *testing.T) *fixture {
	return startFixture(t, localcluster.Options{
		Settings: map[string]string{"repair.min_rate": "1KiB", "repair.max_rate": "1KiB", "repair.last_copy_rate": "1KiB"},
	})
}

func (f *fixture) resetRepairRate() {
	f.runCommand("cluster", "set", "repair.min_rate=", "repair.max_rate=", "repair.last_copy_rate=")
}

// startCommand runs a CLI command in the background. The channel receives its result.
func (f *fixture) startCommand(arguments ...string) <-chan testcluster.CommandResult {
	var stdout, stderr strings.Builder
	command, result := f.NewCommand(f.AdminToken, arguments...), make(chan testcluster.CommandResult, 1)
	command.Stdout, command.Stderr = &stdout, &stderr
	require.NoError(f.t, command.Start())
	go func() {
		_ = command.Wait() // ExitCode holds the outcome.
		result <- testcluster.CommandResult{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
	}()
	return result
}

func (f *fixture) waitForNode(nodeID, description string, condition func(api.Node) bool) {
	f.waitForCluster(nodeID+" "+description, func(cluster api.Cluster) bool {
		index := slices.IndexFunc(cluster.Nodes, func(node api.Node) bool { return node.ID == nodeID })
		return !cluster.IsStale && (index < 0 || condition(cluster.Nodes[index]))
	})
}

func TestRemovalOfANodeThatStopsDuringItsDrainWaitsForThreeCopies(t *testing.T) {
	f := startSlowRepairFixture(t)
	_, err := f.Admin.WriteFile(t.Context(), f.namespace, "render.mov", 0, testcluster.GenerateContent(-1, 2<<20))
	require.NoError(t, err)
	removed := f.FindNode("storage-0")
	results := f.startCommand("node", "remove", removed.ID)
	f.waitForNode(removed.ID, "drains", func(node api.Node) bool { return node.IsDraining })
	require.NoError(t, removed.Pause())
	f.waitForNode(removed.ID, "is down", func(node api.Node) bool { return node.State != "up" })
	f.waitForCluster("the drain has continued", func(cluster api.Cluster) bool { return len(results) > 0 || cluster.Repair.BytesPerSecond > 0 })
	require.Empty(t, results)

	f.resetRepairRate()
	result := <-results
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NoError(t, removed.Wipe())
	domains := f.listDomainsOnDisk()
	for index := range f.fileCount {
		require.GreaterOrEqual(t, len(domains[block.Sum(testcluster.GenerateContent(index, fileSize))]), 3, "file %d", index)
	}
}

func TestDrainIsAwaitedAcrossChangesOfTheControlLeader(t *testing.T) {
	f := startSlowRepairFixture(t)
	results := f.startCommand("node", "drain", "storage-0", "--wait")
	f.waitForNode("storage-0", "drains", func(node api.Node) bool { return node.IsDraining })
	leader := f.FindNode(runJSONCommand[api.Cluster](f, "cluster", "status").Groups[0].Leader)
	require.NoError(t, leader.Kill())
	f.StartNodes(leader)
	f.resetRepairRate()
	result := <-results
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stdout, "has 0 partitions")
}

// While the control group has no leader, a gateway answers from a map that can predate the drain.
func TestStaleStatusDoesNotEndTheWaitForADrain(t *testing.T) {
	statuses := make(chan api.Cluster, 3)
	statuses <- api.Cluster{IsStale: true, Nodes: []api.Node{{ID: "storage-0", State: "up", AssignmentCount: 8}}}
	statuses <- api.Cluster{Nodes: []api.Node{{ID: "storage-0", State: "down", IsDraining: true, AssignmentCount: 8}}}
	statuses <- api.Cluster{Nodes: []api.Node{{ID: "storage-0", State: "up", IsDraining: true}}}
	close(statuses)
	gateway := httptest.NewServer(fakegateway.Wrap(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/cluster" {
			assert.NoError(t, json.NewEncoder(response).Encode(<-statuses))
		} else {
			response.WriteHeader(http.StatusNoContent)
		}
	}))
	defer gateway.Close()
	command := exec.CommandContext(t.Context(), testcluster.BuildCommand(t, "tessera"), "node", "drain", "storage-0", "--wait")
	command.Env = append(os.Environ(), "TESSERA_URL="+gateway.URL, "TESSERA_TOKEN=token")
	result := testcluster.RunCommand(t, command)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stdout, "has 0 partitions")
}

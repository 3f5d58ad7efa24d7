package replication

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (f *fixture) killNodes(nodes ...*localcluster.Node) {
	require.NoError(f.t, localcluster.ForEachNode(nodes, (*localcluster.Node).Kill))
}

// launchNodes does not wait for readiness, which needs a quorum.
func (f *fixture) launchNodes(nodes ...*localcluster.Node) {
	require.NoError(f.t, localcluster.ForEachNode(nodes, (*localcluster.Node).Start))
}

// runCommand requires that a command of the administrator succeeds, and returns its output.
func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	result := f.RunCLI(f.AdminToken, arguments...)
	require.Zero(f.t, result.ExitCode, "%v: %s", arguments, result.Stderr)
	return result.Stdout
}

func (f *fixture) buildDirectFlags(seed *localcluster.Node) []string {
	return []string{"--seeds", seed.Address, "--credentials", filepath.Dir(f.CAFile)}
}

func (f *fixture) waitForStatusText(expected string, flags ...string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, "cluster status prints "+expected, func() bool {
		return strings.Contains(f.RunCLI(f.AdminToken, append([]string{"cluster", "status"}, flags...)...).Stdout, expected)
	})
}

func (f *fixture) getStatus() (status api.Cluster) {
	f.waitForStatus("the status is current", func(current api.Cluster) bool {
		status = current
		return !current.IsStale
	})
	return status
}

func findNodeStatus(status api.Cluster, nodeID string) api.Node {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node api.Node) bool { return node.ID == nodeID })]
}

// requireSavesIntact saves one more file and reads every acknowledged revision.
func (f *fixture) requireSavesIntact() {
	f.saveFiles(1)
	for revision, path := range f.pathsByRevision.Range {
		content, err := f.Admin.ReadFile(f.t.Context(), f.namespace, path.(string), revision.(api.Seq))
		require.NoError(f.t, err, path)
		require.Equal(f.t, path, string(content))
	}
}

// setFlag changes the value that follows name in the command of member.
func setFlag(member *localcluster.Node, name, value string) {
	member.Command = slices.Clone(member.Command)
	member.Command[slices.Index(member.Command, name)+1] = value
}

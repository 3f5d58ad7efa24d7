package storage

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// patternsByRole match every file that a node finds at its start, relative to its data directory.
var patternsByRole = map[node.Role][]string{
	node.RoleGateway: {"identity.json", "identity+*", "node.lock"},
	node.RoleStorage: {"identity.json", "identity+*", "node.lock", "segments/*.sum", "segments/*.seg"},
	node.RoleMetadata: {
		"identity.json", "identity+*", "node.lock", "raft-*.log", "state/LOCK", "state/MANIFEST-*", "state/OPTIONS-*",
		"state/marker.format-version.*", "state/marker.manifest.*", "state/*.sst",
	},
}

var damageFunctions = map[string]func(path string, content []byte) error{
	"bit flip": func(path string, content []byte) error {
		if len(content) > 0 {
			content[len(content)/2] ^= 1
		}
		return os.WriteFile(path, content, 0o600)
	},
	"truncation": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
	"empty file": func(path string, _ []byte) error { return os.Truncate(path, 0) },
	"deletion":   func(path string, _ []byte) error { return os.Remove(path) },
}

// damageFiles applies damageFunctions[kind] to the files in directory that match pattern.
func (c *cluster) damageFiles(directory, pattern, kind string) {
	names, err := fs.Glob(os.DirFS(directory), pattern)
	require.NoError(c.t, err)
	require.NotEmpty(c.t, names, "no file in %s matches %s", directory, pattern)
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(c.t, err)
		require.NoError(c.t, damageFunctions[kind](filepath.Join(directory, name), content))
	}
	c.t.Logf("%s of %q in %s", kind, names, directory)
}

func (c *cluster) listFirstNodes() []*localcluster.Node {
	return []*localcluster.Node{c.FindNode("metadata-0"), c.FindNode("storage-0"), c.FindNode("gateway-0")}
}

// restartAllNodes calls damage while all nodes are stopped. With three nodes of each
// stateful role, the save that follows needs every node.
func (c *cluster) restartAllNodes(damage func()) {
	require.NoError(c.t, localcluster.ForEachNode(c.Nodes, (*localcluster.Node).Stop))
	damage()
	c.StartNodes(c.Nodes...)
	c.WaitUntilHealthy()
	c.saveSmallFile()
}

func TestClusterRestartsWithEachFileDamaged(t *testing.T) {
	for kind := range damageFunctions {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3})
			c.saveSmallFile()
			c.restartAllNodes(func() { c.damageFiles(c.Directory, "credentials/credentials.pem", kind) })
			for index := range patternsByRole[node.RoleMetadata] {
				c.restartAllNodes(func() {
					for _, member := range c.listFirstNodes() {
						if patterns := patternsByRole[member.Role]; index < len(patterns) {
							c.damageFiles(member.DataDirectory, patterns[index], kind)
						}
					}
				})
			}
			c.requireReadable()
		})
	}
}

func TestNodesWithoutAnyIdentityRejoinEmptyAndKeepTheirData(t *testing.T) {
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3})
	c.saveSmallFile()
	c.restartAllNodes(func() {
		for _, member := range c.listFirstNodes() {
			c.damageFiles(member.DataDirectory, "identity*", "deletion")
		}
	})
	for nodeID, expectedNames := range map[string][]string{"metadata-0": {"raft-0.log", "raft-1.log", "state"}, "storage-0": {"segments"}} {
		paths, err := filepath.Glob(filepath.Join(c.FindNode(nodeID).DataDirectory, "unidentified-*", "*"))
		require.NoError(t, err)
		require.Len(t, paths, len(expectedNames))
		for index, path := range paths {
			require.Equal(t, expectedNames[index], filepath.Base(path))
		}
		c.waitForStatus("an alarm names the data of "+nodeID, func(status api.Cluster) bool {
			return slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return strings.Contains(alarm.Message, filepath.Dir(paths[0])) })
		})
	}
	c.waitForStatus("the first file has three copies", func(api.Cluster) bool { return len(c.findCopies(c.contents["file-0"])) == 3 })
	c.requireReadable()
}

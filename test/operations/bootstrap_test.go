package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
)

func TestInvalidOrRepeatedBootstrapChangesNothing(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	pool, err := f.NewPool()
	require.NoError(t, err)
	defer pool.Close()
	require.NoError(t, f.FindNode("metadata-0").Wipe())
	require.NoError(t, f.FindNode("metadata-0").Start())

	for expectedError, modify := range map[string]func(*metadata.BootstrapSpec){
		"already bootstrapped":    func(*metadata.BootstrapSpec) {},
		"voter count is 4":        func(spec *metadata.BootstrapSpec) { spec.VoterCount = 4 },
		"too few failure domains": func(spec *metadata.BootstrapSpec) { spec.VoterCount = 5 },
		"shard count is -1":       func(spec *metadata.BootstrapSpec) { spec.ShardCount = -1 },
		"partition count is -1":   func(spec *metadata.BootstrapSpec) { spec.PartitionCount = -1 },
		"token has 5 characters":  func(spec *metadata.BootstrapSpec) { spec.AdministratorToken = "short" },
		"unknown setting":         func(spec *metadata.BootstrapSpec) { spec.Settings = map[string]string{"absent": "1"} },
		"the same ID":             func(spec *metadata.BootstrapSpec) { spec.Nodes[1].ID = spec.Nodes[0].ID },
		"two failure domains":     func(spec *metadata.BootstrapSpec) { spec.Nodes[0].Host, spec.Nodes[1].Host = "machine", "machine" },
	} {
		spec := metadata.BootstrapSpec{AdministratorToken: accounts.NewToken()}
		for _, member := range f.ListNodes(node.RoleMetadata) {
			spec.Nodes = append(spec.Nodes, metadata.BootstrapNode{ID: member.ID, Address: member.Address, Domain: member.Domain})
		}
		modify(&spec)
		require.ErrorContains(t, metadata.Bootstrap(t.Context(), pool, spec), expectedError)
	}
	f.WaitUntilHealthy()
	f.verifyFiles()
}

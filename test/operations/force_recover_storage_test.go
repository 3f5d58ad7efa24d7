package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestForceRecoverRefusesWhileAbsentNodesCouldAcknowledgeSaves(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 3})
	voters := f.ListNodes(node.RoleMetadata)
	require.NoError(t, localcluster.ForEachNode(slices.Concat(voters[1:], f.ListNodes(node.RoleStorage)), (*localcluster.Node).Kill))
	f.requireRecoveryRefusal("domains may be running behind a network partition", voters[0])
}

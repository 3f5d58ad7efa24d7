package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestForcedRecoveryKeepsMemberRemovalsAndInterruptionsOfAccess(t *testing.T) {
	f, ctx := startFixture(t, localcluster.Options{MetadataNodeCount: 3}), t.Context()
	owner, removed := f.CreateDevice("alice", "laptop"), f.CreateDevice("bob", "laptop")
	namespace := f.CreateNamespace(owner.Client, "shared", "bob")
	_, err := owner.WriteFile(ctx, namespace, "file", 0, []byte("content"))
	require.NoError(t, err)
	_, err = owner.CreateShareLink(ctx, namespace, "file", time.Hour)
	require.NoError(t, err)
	voters := f.ListNodes(node.RoleMetadata)
	// A restart copies every commit to the node.
	require.NoError(t, voters[0].Stop())
	f.StartNodes(voters[0])
	f.WaitUntilHealthy()
	require.NoError(t, voters[0].Stop())
	require.NoError(t, owner.RemoveMember(ctx, namespace, "bob"))
	f.runCommand("user", "disable", "alice")
	f.runCommand("user", "enable", "alice")
	require.NoError(t, localcluster.ForEachNode(voters[1:], (*localcluster.Node).Kill))
	require.NoError(t, voters[0].Start())
	f.forceRecovery(voters[0])

	testcluster.WaitUntil(t, "the removed member has no access", func() bool {
		_, err := removed.GetNamespace(ctx, namespace)
		return api.GetCode(err) == api.CodeNamespaceNotFound
	})
	links, err := owner.ListShareLinks(ctx, namespace)
	require.NoError(t, err, "the user must stay enabled")
	require.Empty(t, links, "disabling the user ended the link")
}

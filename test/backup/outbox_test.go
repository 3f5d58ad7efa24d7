package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRestoreIsServedOnlyAfterStorageNodesHaveSuppliedTheRevocations(t *testing.T) {
	t.Parallel()
	// A backup from before the finalization returns the cluster to version 3.
	for name, backupVersion := range map[string]uint32{"finalized": 4, "earlier backup": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ctx := newFixtureWithOptions(t, localcluster.Options{ClusterVersion: backupVersion}), t.Context()
			stolen, lowered, removed := f.CreateDevice("alice", "stolen"), f.CreateDevice("bob", "laptop"), f.CreateDevice("dan", "laptop")
			_, err := f.Admin.CreateAdministrator(ctx, "olga")
			require.NoError(t, err)
			f.requireExitCode(0, f.AdminToken, "cluster", "set", "purge.enabled=true")
			f.saveFile("file")
			f.saveFile("purged")
			require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleOwner))
			require.NoError(t, f.alice.SetMember(ctx, f.namespace, "dan", api.RoleEditor))
			_, err = lowered.CreateShareLink(ctx, f.namespace, "file", time.Hour)
			require.NoError(t, err)
			f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
			_, err = f.Admin.FinalizeUpgrade(ctx)
			require.NoError(t, err)

			require.NoError(t, f.alice.RevokeDevice(ctx, "alice", stolen.ID))
			require.NoError(t, f.alice.RemoveMember(ctx, f.namespace, "dan"))
			require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleViewer))
			require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleEditor))
			_, err = f.Admin.UpdateUser(ctx, "olga", api.UpdateUserRequest{IsAdministrator: new(false)})
			require.NoError(t, err)
			purge, err := f.Admin.Purge(ctx, f.namespace, "purged")
			require.NoError(t, err)
			storageNodes, gateways := f.ListNodes(node.RoleStorage), f.ListNodes(node.RoleGateway)
			for _, holder := range storageNodes {
				testcluster.WaitUntil(t, "the storage node has every revocation", func() bool {
					content, _ := os.ReadFile(filepath.Join(holder.DataDirectory, "revocations"))
					return strings.Count(string(content), "\n") >= 5
				})
			}

			require.NoError(t, localcluster.ForEachNode(slices.Concat(storageNodes, gateways), (*localcluster.Node).Kill))
			require.NoError(t, localcluster.ForEachNode(gateways, (*localcluster.Node).Wipe))
			f.emptyMetadataNodes()
			f.runRestore(0, f.backupPath)
			require.NoError(t, localcluster.ForEachNode(gateways, (*localcluster.Node).Start))
			testcluster.WaitUntil(t, "the gateway waits for the storage nodes", func() bool {
				return strings.Contains(gateways[0].ReadLogTail(1000), "the new history is not served")
			})
			requestContext, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, err = stolen.GetIdentity(requestContext)
			require.Error(t, err)
			f.requireExitCode(0, f.AdminToken, "cluster", "settings")
			f.StartNodes(storageNodes...)

			_, err = stolen.ListNamespaces(ctx)
			require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
			_, err = removed.GetNamespace(ctx, f.namespace)
			require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(err))
			namespace, err := lowered.GetNamespace(ctx, f.namespace)
			require.NoError(t, err)
			require.Equal(t, api.RoleViewer, namespace.Role)
			users, err := f.Admin.ListUsers(ctx)
			require.NoError(t, err)
			require.False(t, slices.ContainsFunc(users, func(user api.User) bool { return user.Name == "olga" && user.IsAdministrator }))
			_, err = f.alice.Stat(ctx, f.namespace, client.Query{Path: "purged"})
			require.Equal(t, api.CodePurged, api.GetCode(err))
			forks, err := f.alice.ListForks(ctx, f.namespace)
			require.NoError(t, err)
			require.Contains(t, forks.PurgedFileIDs, purge.FileID)
			require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleEditor))
			f.requireNoActiveLink()
		})
	}
}

func TestRestoreKeepsTheDeletionOfDormantLinksBeforeTheFinalization(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{ClusterVersion: 3}), t.Context()
	creator := f.CreateDevice("bob", "laptop")
	f.saveFile("file")
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleEditor))
	link, err := creator.CreateShareLink(ctx, f.namespace, "file", time.Hour)
	require.NoError(t, err)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleViewer))
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleEditor))
	testcluster.WaitUntil(t, "the gateway has stored the link", func() bool {
		content, _ := os.ReadFile(filepath.Join(f.ListNodes(node.RoleGateway)[0].DataDirectory, "revocations"))
		return strings.Contains(string(content), link.ID)
	})
	f.emptyMetadataNodes()
	f.restoreCluster()
	f.requireNoActiveLink()
}

func (f *fixture) requireNoActiveLink() {
	links, err := f.alice.ListShareLinks(f.t.Context(), f.namespace)
	require.NoError(f.t, err)
	for _, link := range links {
		require.NotEmpty(f.t, link.InactiveReason)
	}
}

func TestRoleChangeDeletesNoLinkAndRevivesNone(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	creator := f.CreateDevice("bob", "laptop")
	f.saveFile("file")
	for _, role := range []api.Role{api.RoleEditor, api.RoleViewer, api.RoleEditor, api.RoleOwner} {
		require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", role))
		if role == api.RoleEditor {
			_, err := creator.CreateShareLink(ctx, f.namespace, "file", time.Hour)
			require.NoError(t, err)
		}
	}
	links, err := f.alice.ListShareLinks(ctx, f.namespace)
	require.NoError(t, err)
	require.Len(t, links, 2)
	require.ElementsMatch(t, []string{"its creator was not an editor for a time", ""}, []string{links[0].InactiveReason, links[1].InactiveReason})
}

func TestNewerBackupRevivesNothingThatDerivesFromARevokedDevice(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	stolen, newerBackupPath := f.CreateDevice("alice", "stolen"), f.backupPath+".newer"
	f.saveFile("file")
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	derived, err := stolen.CreateDevice(ctx, "alice", "derived")
	require.NoError(t, err)
	_, err = stolen.CreateShareLink(ctx, f.namespace, "file", time.Hour)
	require.NoError(t, err)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", newerBackupPath)
	f.emptyMetadataNodes()
	f.restoreCluster()
	require.NoError(t, f.alice.RevokeDevice(ctx, "alice", stolen.ID))

	f.backupPath = newerBackupPath
	f.emptyMetadataNodes()
	f.restoreCluster()
	_, err = f.Connect(derived.Token).ListNamespaces(ctx)
	require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
	f.requireNoActiveLink()
}

func TestLateReplayKeepsARoleThatWasGivenAgainAtVersion3(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{ClusterVersion: 3, GatewayCount: 2}), t.Context()
	bob, gateways, storageNodes := f.CreateDevice("bob", "laptop"), f.ListNodes(node.RoleGateway), f.ListNodes(node.RoleStorage)
	requireRole := func(gatewayIndex int, expected api.Role) {
		namespace, err := f.Connect(bob.Token, f.Gateways[gatewayIndex]).GetNamespace(ctx, f.namespace)
		require.NoError(t, err)
		require.Equal(t, expected, namespace.Role)
	}
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleEditor))
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	_, err := f.Admin.FinalizeUpgrade(ctx)
	require.NoError(t, err)
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleViewer))
	require.NoError(t, localcluster.ForEachNode(slices.Concat(gateways, storageNodes), (*localcluster.Node).Kill))
	f.emptyMetadataNodes()
	f.runRestore(0, f.backupPath)

	// The finalization is not repeated while a node is down.
	f.StartNodes(slices.Concat(gateways[:1], storageNodes[1:])...)
	requireRole(0, api.RoleViewer)
	require.NoError(t, f.Connect(f.alice.Token, f.Gateways[0]).SetMember(ctx, f.namespace, "bob", api.RoleEditor))
	f.StartNodes(gateways[1])
	requireRole(1, api.RoleEditor)
}

package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRestoreKeepsTheRevocationsThatAGatewayHasStored(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	stolen, disabled, enabledAgain := f.CreateDevice("alice", "stolen"), f.CreateDevice("bob", "laptop"), f.CreateDevice("carol", "laptop")
	removed, addedAgain := f.CreateDevice("dan", "laptop"), f.CreateDevice("eve", "laptop")
	_, err := f.Admin.CreateAdministrator(ctx, "olga")
	require.NoError(t, err)
	f.saveFile("file")
	revokedLink, err := f.alice.CreateShareLink(ctx, f.namespace, "file", time.Hour)
	require.NoError(t, err)
	validLink, err := f.alice.CreateShareLink(ctx, f.namespace, "file", time.Hour)
	require.NoError(t, err)
	_, err = stolen.CreateShareLink(ctx, f.namespace, "file", time.Hour)
	require.NoError(t, err)
	updateUser := func(name string, update api.UpdateUserRequest) {
		_, err := f.Admin.UpdateUser(ctx, name, update)
		require.NoError(t, err)
	}
	updateUser("carol", api.UpdateUserRequest{IsDisabled: new(true)})
	updateUser("carol", api.UpdateUserRequest{IsDisabled: new(false)})
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "dan", api.RoleEditor))
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "eve", api.RoleEditor))
	require.NoError(t, f.alice.RemoveMember(ctx, f.namespace, "eve"))
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "eve", api.RoleEditor))
	transferred := f.CreateNamespace(f.alice.Client, "transferred")
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)

	require.NoError(t, f.CreateDevice("alice", "replacement").RevokeDevice(ctx, "alice", stolen.ID))
	require.NoError(t, f.alice.RevokeShareLink(ctx, f.namespace, revokedLink.ID))
	require.NoError(t, f.alice.RemoveMember(ctx, f.namespace, "dan"))
	require.NoError(t, f.alice.SetMember(ctx, transferred, "eve", api.RoleOwner))
	require.NoError(t, f.alice.RemoveMember(ctx, transferred, "alice"))
	updateUser("bob", api.UpdateUserRequest{IsDisabled: new(true)})
	updateUser("olga", api.UpdateUserRequest{IsAdministrator: new(false)})

	for restoreIndex := range 3 {
		f.emptyMetadataNodes()
		f.restoreCluster()
		_, err = stolen.ListNamespaces(ctx)
		require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
		_, err = disabled.ListNamespaces(ctx)
		require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
		_, err = enabledAgain.ListNamespaces(ctx)
		require.NoError(t, err)
		users, err := f.Admin.ListUsers(ctx)
		require.NoError(t, err)
		for _, user := range users {
			require.Equal(t, user.Name == "admin", user.IsAdministrator, user.Name)
		}
		links, err := f.alice.ListShareLinks(ctx, f.namespace)
		require.NoError(t, err)
		require.Len(t, links, 1)
		require.Equal(t, validLink.ID, links[0].ID)
		testcluster.WaitUntil(t, "the removed member has no access", func() bool {
			_, err := removed.GetNamespace(ctx, f.namespace)
			return api.GetCode(err) == api.CodeNamespaceNotFound
		})
		_, err = addedAgain.GetNamespace(ctx, f.namespace)
		require.NoError(t, err)
		_, err = f.alice.GetNamespace(ctx, transferred)
		require.NoError(t, err, "the only owner must stay, also in the next history")
		status, err := f.Admin.GetCluster(ctx)
		require.NoError(t, err)
		testcluster.WaitUntil(t, "the gateway has repeated its revocations", func() bool {
			content, _ := os.ReadFile(filepath.Join(f.ListNodes(node.RoleGateway)[0].DataDirectory, "revocations"))
			return strings.Contains(string(content), status.HistoryID)
		})
		require.NoError(t, f.alice.SetMember(ctx, transferred, "eve", api.RoleOwner))
		if restoreIndex == 1 {
			f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
		}
	}
}

func TestNewGatewayStoresAnEarlierRevocation(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	f.saveFile("file")
	link, err := f.alice.CreateShareLink(ctx, f.namespace, "file", time.Hour)
	require.NoError(t, err)
	require.NoError(t, f.alice.RevokeShareLink(ctx, f.namespace, link.ID))
	gateway, err := f.AddNode(ctx, node.RoleGateway, "")
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the new gateway has stored the revocation", func() bool {
		content, _ := os.ReadFile(filepath.Join(gateway.DataDirectory, "revocations"))
		return strings.Contains(string(content), link.ID)
	})
}

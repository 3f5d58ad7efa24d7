package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRestoreKeepsRemovalsFromGroupsAndShortenedMemberships(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	devices := map[string]testcluster.Device{}
	for _, user := range []string{"kept", "removed", "deleted", "unshared", "lowered", "shortened", "expired"} {
		devices[user] = f.CreateDevice(user, "laptop")
	}
	runCommands := func(token string, commands ...[]string) {
		for _, arguments := range commands {
			f.requireExitCode(0, token, arguments...)
		}
	}
	for _, group := range []string{"removed", "deleted", "unshared", "lowered"} {
		runCommands(f.AdminToken, []string{"group", "create", group}, []string{"group", "add", group, group})
		runCommands(f.alice.Token, []string{"share", "project", "--group", group})
	}
	runCommands(f.AdminToken, []string{"group", "add", "removed", "kept"}, []string{"group", "remove", "removed", "kept"}, []string{"group", "add", "removed", "kept"})
	runCommands(f.alice.Token, []string{"share", "project", "shortened", "--expires", "30d"}, []string{"share", "project", "expired"})
	require.Contains(t, f.requireExitCode(1, f.alice.Token, "unshare", "project", "kept"), "still has access through these groups: removed")
	other := f.CreateNamespace(f.alice.Client, "other")
	limited, err := f.alice.CreateLimitedDevice(ctx, "alice", "script", f.namespace)
	require.NoError(t, err)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)

	runCommands(f.AdminToken, []string{"group", "remove", "removed", "removed"}, []string{"group", "delete", "deleted"})
	runCommands(f.alice.Token, []string{"unshare", "project", "--group", "unshared"}, []string{"share", "project", "--group", "lowered", "--role", "viewer", "--expires", "2d"},
		[]string{"share", "project", "shortened", "--expires", "1d"}, []string{"share", "project", "expired", "--expires", "1s"})
	isRefused := func(user string) bool {
		_, err := devices[user].GetNamespace(ctx, f.namespace)
		return api.GetCode(err) == api.CodeNamespaceNotFound
	}
	testcluster.WaitUntil(t, "the membership has expired", func() bool { return isRefused("expired") })
	expectedMembers, err := f.alice.ListMembersAndGroups(ctx, f.namespace)
	require.NoError(t, err)
	expectedGroups, err := f.Admin.ListGroups(ctx)
	require.NoError(t, err)

	f.emptyMetadataNodes()
	f.restoreCluster()
	for user := range devices {
		require.Equal(t, user != "kept" && user != "lowered" && user != "shortened", isRefused(user), user)
	}
	members, err := f.alice.ListMembersAndGroups(ctx, f.namespace)
	require.NoError(t, err)
	require.Equal(t, expectedMembers, members)
	groups, err := f.Admin.ListGroups(ctx)
	require.NoError(t, err)
	require.Equal(t, expectedGroups, groups)
	_, err = f.Connect(limited.Token).GetNamespace(ctx, other)
	require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(err))
}

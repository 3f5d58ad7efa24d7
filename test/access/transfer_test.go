package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestTransferLeavesOneEnabledOwner(t *testing.T) {
	f := startFixture(t)
	ana := f.CreateDevice("ana", "laptop")
	f.CreateDevice("ben", "laptop")
	f.CreateDevice("leaver", "laptop")
	f.updateUser(t, "leaver", api.UpdateUserRequest{IsDisabled: new(true)})
	namespace := f.CreateNamespace(f.Admin, "campaign")
	// Ana is an owner only through the group that is listed first.
	for _, command := range [][]string{
		{"group", "create", "Agency"}, {"group", "create", "Producers"}, {"group", "add", "Agency", "ana"},
		{"share", "campaign", "--group", "Agency", "--role", "owner"}, {"share", "campaign", "--group", "Producers", "--role", "owner"},
	} {
		result := f.RunCLI(f.AdminToken, command...)
		require.Zero(t, result.ExitCode, result.Stderr)
	}

	_, err := ana.TransferNamespace(t.Context(), namespace, "leaver")
	require.ErrorContains(t, err, `user "leaver" is disabled`)

	formerOwners, err := ana.TransferNamespace(t.Context(), namespace, "ben")
	require.NoError(t, err)
	require.Equal(t, []string{"admin", "group Producers", "group Agency"}, formerOwners)
	require.Equal(t, api.CodeForbidden, api.GetCode(ana.SetMember(t.Context(), namespace, "ana", api.RoleOwner)))
}

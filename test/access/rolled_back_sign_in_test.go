package access

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/openidtest"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestForcedRecoveryRevivesNoWayToSignIn(t *testing.T) {
	provider, options := openidtest.StartProvider(t)
	options.StorageNodeCount, options.MetadataNodeCount, options.GatewayCount = 3, 3, 2
	options.Settings["oidc.create_users"] = "true"
	f := fixture{testcluster.Start(t, options), provider}
	signIn := func(subject, email string) string {
		return f.signInWithOIDC(t, subject, openidtest.Claims{"email": email, "email_verified": true}, nil)
	}
	invitations := map[string]api.Invitation{}
	for _, user := range []string{"used", "replaced", "open"} {
		f.CreateDevice(user, "laptop")
		invitations[user] = createInvitation(t, f.Admin, user)
	}
	redeemInvitation := func(user string) int {
		return f.newUserAgent(t).sendRequest(http.MethodPost, "/v1/sign-in", formatSignInBody(invitations[user])).StatusCode
	}
	unlink := api.UpdateUserRequest{UnlinkOIDC: true}
	for _, user := range []string{"unlinked", "relinked"} {
		f.CreateDevice(user, "laptop")
		require.Equal(t, user, signIn(user, user))
	}
	f.updateUser(t, "relinked", unlink)
	require.Equal(t, "relinked", signIn("relinked", "relinked"))
	metadataNodes := f.ListNodes(node.RoleMetadata)
	// Without the second node, a quorum includes the first, which thus has the changes so far.
	f.WaitUntilHealthy()
	require.NoError(t, metadataNodes[1].Kill())
	f.CreateDevice("open", "desktop")
	f.StartNodes(metadataNodes[1])
	f.WaitUntilHealthy()
	require.NoError(t, metadataNodes[0].Kill())

	_, err := f.Connect("").RedeemInvitation(t.Context(), invitations["used"], "phone")
	require.NoError(t, err)
	createInvitation(t, f.Admin, "replaced")
	f.updateUser(t, "unlinked", unlink)
	require.Equal(t, "disabled", signIn("disabled", "disabled"))
	f.updateUser(t, "disabled", api.UpdateUserRequest{IsDisabled: new(true)})
	require.NoError(t, localcluster.ForEachNode(metadataNodes[1:], (*localcluster.Node).Kill))
	require.NoError(t, metadataNodes[0].Start())
	testcluster.WaitUntil(t, "the forced recovery succeeds", func() bool {
		return f.RunCLI(f.AdminToken, "cluster", "force-recover", "--yes").ExitCode == 0
	})

	testcluster.WaitUntil(t, "the gateway serves the new history", func() bool {
		status := redeemInvitation("used")
		require.NotEqual(t, http.StatusCreated, status)
		return status == http.StatusForbidden
	})
	require.Equal(t, http.StatusForbidden, redeemInvitation("replaced"))
	require.Equal(t, http.StatusCreated, redeemInvitation("open"))
	require.Equal(t, "other", signIn("unlinked", "other"))
	require.Equal(t, "relinked", signIn("relinked", "other"))
	require.Empty(t, signIn("disabled", "Disabled"))
	devices, err := f.Admin.ListDevices(t.Context(), "used")
	require.NoError(t, err)
	require.Len(t, devices, 1, "the recovery must lose the phone, and the replay must leave no session")
}

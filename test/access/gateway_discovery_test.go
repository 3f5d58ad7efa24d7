package access

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestInvitedDeviceFailsOverToGatewaysThatItLearned(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	inviter := cluster.Connect(cluster.AdminToken, cluster.Gateways[0])
	_, err := inviter.CreateUser(t.Context(), "ada")
	require.NoError(t, err)
	invitation, err := inviter.CreateInvitation(t.Context(), "ada", time.Hour)
	require.NoError(t, err)
	configDirectory := t.TempDir()
	runWithProfile := func(arguments ...string) {
		command := cluster.NewCommand("", arguments...)
		command.Env = append(command.Env, "TESSERA_URL=", "XDG_CONFIG_HOME="+configDirectory)
		result := testcluster.RunCommand(t, command)
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	waitForGateways := func() {
		testcluster.WaitUntil(t, "the last gateway but one lists all gateways", func() bool {
			identity, err := cluster.Connect(cluster.AdminToken, cluster.Gateways[len(cluster.Gateways)-2]).GetIdentity(t.Context())
			return err == nil && len(identity.Gateways) == len(cluster.Gateways)
		})
	}
	waitForGateways()
	runWithProfile("login", inviter.FormatInvitationURL(invitation))
	require.NoError(t, cluster.ListNodes(node.RoleGateway)[0].Kill())
	runWithProfile("ls", "ada:")

	// A gateway that joins later is learned too.
	_, err = cluster.AddNode(t.Context(), node.RoleGateway, "")
	require.NoError(t, err)
	waitForGateways()
	runWithProfile("sync", "ada", t.TempDir(), "--once")
	require.NoError(t, cluster.ListNodes(node.RoleGateway)[1].Kill())
	runWithProfile("ls", "ada:")
}

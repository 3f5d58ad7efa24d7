package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestGatewayAndBackupHostOfThePreviousReleaseAreNamed(t *testing.T) {
	t.Parallel()
	f := startPreviousCluster(t, testcluster.BuildPreviousRelease(t), api.LatestClusterVersion-1)
	f.rollNodes(node.RoleMetadata, f.currentRelease)
	f.rollNodes(node.RoleStorage, f.currentRelease)
	gateways := f.ListNodes(node.RoleGateway)
	f.restartNode(gateways[1], f.currentRelease)
	finalization := f.NewCommand(f.AdminToken, "cluster", "finalize")
	finalization.Env = append(finalization.Env, "TESSERA_URL="+f.Gateways[0])
	result := testcluster.RunCommand(t, finalization)
	require.Equal(t, 1, result.ExitCode)
	require.Regexp(t, "the gateway that answered lacks .*"+gateways[0].ID, result.Stderr)

	f.restartNode(gateways[0], f.currentRelease)
	device, err := f.Admin.CreateBackupDevice(t.Context(), "admin", "backup host")
	require.NoError(t, err)
	repository := t.TempDir()
	runPreviousBackup := func() (exitCode int, stderr string) {
		command := f.newPreviousCommand(device.Token, "backup", "run", repository)
		command.Env = append(command.Env, "TESSERA_BACKUP_PASSWORD=password of the test", "XDG_CONFIG_HOME="+t.TempDir())
		result := testcluster.RunCommand(t, command)
		return result.ExitCode, result.Stderr
	}
	exitCode, stderr := runPreviousBackup()
	require.Zero(t, exitCode, stderr)
	_, err = f.Admin.FinalizeUpgrade(t.Context())
	require.NoError(t, err)
	for _, gatewayURL := range f.Gateways {
		testcluster.WaitUntil(t, "the gateway knows the new version", func() bool {
			identity, err := f.Connect(f.AdminToken, gatewayURL).GetIdentity(t.Context())
			return err == nil && identity.ClusterVersion == api.LatestClusterVersion
		})
	}
	exitCode, stderr = runPreviousBackup()
	require.Equal(t, 1, exitCode)
	require.Contains(t, stderr, "upgrade the host")
}

package backup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// restoreWithOriginalDirectory empties the metadata and storage nodes, and restores the newest point. The gateways keep their data, and are stopped.
func (f *fixture) restoreWithOriginalDirectory(host *backupHost) (operatorToken string) {
	require.NoError(f.t, f.Kill())
	emptied := slices.Concat(f.ListNodes(node.RoleMetadata), f.ListNodes(node.RoleStorage))
	require.NoError(f.t, localcluster.ForEachNode(emptied, (*localcluster.Node).Wipe))
	require.NoError(f.t, localcluster.ForEachNode(emptied, (*localcluster.Node).Start))
	var seeds []string
	for _, member := range f.ListNodes(node.RoleMetadata) {
		seeds = append(seeds, member.Address)
	}
	// A local cluster has no files of "tessera init" beside its authority.
	directory := filepath.Join(f.Directory, "credentials")
	tokenPath := filepath.Join(directory, "admin-token")
	require.NoError(f.t, os.WriteFile(tokenPath, []byte(f.AdminToken), 0o600))
	require.NoError(f.t, os.WriteFile(filepath.Join(directory, "bootstrap.json"),
		[]byte(`{"format_version": 1, "storage_nodes": 3, "shards": 2, "voters": 3, "partitions": 64, "bootstrapped": true}`), 0o600))
	host.requireExitCode(0, "backup", "restore", host.location, directory, "--seeds", strings.Join(seeds, ","))
	token, err := os.ReadFile(tokenPath)
	require.NoError(f.t, err)
	return strings.TrimSpace(string(token))
}

func TestRepositoryRestoreHasExactlyTheAccessAndFilesOfItsPoint(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{StorageNodeCount: 3, GatewayCount: 2, Settings: map[string]string{"purge.enabled": "true"}}), t.Context()
	keptGateway, removedGateway := f.ListNodes(node.RoleGateway)[0], f.ListNodes(node.RoleGateway)[1]
	require.NoError(t, removedGateway.Stop())
	testcluster.WaitUntil(t, "the gateway is removed", func() bool { return f.RunCLI(f.AdminToken, "node", "remove", removedGateway.ID).ExitCode == 0 })
	_, err := f.Admin.CreateAdministrator(ctx, "ada")
	require.NoError(t, err)
	ada, bob := f.CreateDevice("ada", "laptop"), f.CreateDevice("bob", "laptop")
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleEditor))
	_, err = ada.UpdateUser(ctx, "admin", api.UpdateUserRequest{IsDisabled: new(true)})
	require.NoError(t, err)
	saved := f.requireRevision("file", 0, 1, 100)
	backupDevice, err := ada.CreateBackupDevice(ctx, "ada", "backup-host")
	require.NoError(t, err)
	host := newBackupHost(t, t.TempDir(), nil).withCluster(&f.Manifest, backupDevice.Token)
	host.runBackup()
	_, err = ada.Purge(ctx, f.namespace, saved.path)
	require.NoError(t, err)
	require.NoError(t, f.alice.RemoveMember(ctx, f.namespace, "bob"))

	operator := f.Connect(f.restoreWithOriginalDirectory(host))
	f.StartNodes(keptGateway)
	t.Run("the gateway repeats no later purge or revocation", func(t *testing.T) {
		content, err := bob.ReadFile(ctx, f.namespace, saved.path, saved.revision)
		require.NoError(t, err)
		require.Equal(t, saved.getContent(), content)
		_, err = ada.UpdateSettings(ctx, map[string]string{clustermap.RevocationLineage.Key: "other"})
		require.ErrorContains(t, err, "read-only")
	})
	t.Run("only the new token gains an administrator's rights", func(t *testing.T) {
		_, err := f.Admin.ListUsers(ctx)
		require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
		_, err = operator.ListUsers(ctx)
		require.NoError(t, err)
	})
	t.Run("the removed gateway stays removed", func(t *testing.T) {
		require.NoError(t, removedGateway.Start())
		testcluster.WaitUntil(t, "the gateway is refused", func() bool { return strings.Contains(removedGateway.ReadLogTail(20), "was removed") })
	})
}

// The operator's user is disabled too, as an attacker with another administrator's token would do.
func TestRepositoryRestoreRepeatsTheRevocationsThatAGatewayHasKept(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{StorageNodeCount: 3, GatewayCount: 1}), t.Context()
	_, err := f.Admin.CreateAdministrator(ctx, "ada")
	require.NoError(t, err)
	ada, stolen, leaver := f.CreateDevice("ada", "laptop"), f.CreateDevice("bob", "laptop"), f.CreateDevice("leaver", "laptop")
	host := newBackupHost(t, t.TempDir(), nil).withCluster(&f.Manifest, f.createBackupToken())
	host.runBackup()
	require.NoError(t, f.Admin.RevokeDevice(ctx, "bob", stolen.ID))
	for _, user := range []string{"leaver", "admin"} {
		_, err = ada.UpdateUser(ctx, user, api.UpdateUserRequest{IsDisabled: new(true)})
		require.NoError(t, err)
	}

	operator := f.Connect(f.restoreWithOriginalDirectory(host))
	f.StartNodes(f.ListNodes(node.RoleGateway)...)
	_, err = f.alice.GetNamespace(ctx, f.namespace)
	require.NoError(t, err)
	for _, revoked := range []*client.Client{stolen.Client, leaver.Client} {
		_, err = revoked.ListNamespaces(ctx)
		require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
	}
	_, err = operator.ListUsers(ctx)
	require.NoError(t, err)
}

func TestRestoreOfAnEarlierPointRepeatsTheRevocationsOfALaterOne(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{StorageNodeCount: 3, GatewayCount: 1}), t.Context()
	stolen, bob := f.CreateDevice("bob", "stolen"), f.CreateDevice("bob", "laptop")
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleEditor))
	host := newBackupHost(t, t.TempDir(), nil).withCluster(&f.Manifest, f.createBackupToken())
	earlier := host.runBackup()
	require.NoError(t, f.Admin.RevokeDevice(ctx, "bob", stolen.ID))
	require.NoError(t, f.alice.RemoveMember(ctx, f.namespace, "bob"))
	host.runBackup()
	require.NoError(t, f.Kill())

	restored := host.restoreLocally(t.TempDir(), "--point", earlier.ID)
	_, err := restored.connect(bob.Token).GetNamespace(ctx, f.namespace)
	require.NoError(t, err)
	_, err = restored.connect(stolen.Token).GetNamespace(ctx, f.namespace)
	require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
}

func TestRepositoryRestoreWithANewAuthorityKeepsTheAdministratorDemoted(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{StorageNodeCount: 3, GatewayCount: 1}), t.Context()
	_, err := f.Admin.CreateAdministrator(ctx, "ada")
	require.NoError(t, err)
	ada := f.CreateDevice("ada", "laptop")
	_, err = ada.UpdateUser(ctx, "admin", api.UpdateUserRequest{IsAdministrator: new(false)})
	require.NoError(t, err)
	backupDevice, err := ada.CreateBackupDevice(ctx, "ada", "backup-host")
	require.NoError(t, err)
	host := newBackupHost(t, t.TempDir(), nil).withCluster(&f.Manifest, backupDevice.Token)
	host.runBackup()
	require.NoError(t, f.Kill())

	restored := host.restoreLocally(t.TempDir())
	_, err = restored.connect(f.AdminToken).ListUsers(ctx)
	require.Equal(t, api.CodeForbidden, api.GetCode(err))
	_, err = restored.admin.ListUsers(ctx)
	require.NoError(t, err)
}

func TestBackupIsRefusedBeneathAnUnmountedVolume(t *testing.T) {
	t.Parallel()
	share, mountPoint := t.TempDir(), t.TempDir()
	if output, err := exec.Command("unshare", "--mount", "mount", "--bind", share, mountPoint).CombinedOutput(); err != nil {
		prerequisite.ReportMissing(t, "mount a volume: %v: %s", err, output)
	}
	f := newFixtureWithOptions(t, localcluster.Options{StorageNodeCount: 3, GatewayCount: 1})
	host := newBackupHost(t, filepath.Join(mountPoint, "tessera"), nil).withCluster(&f.Manifest, f.createBackupToken())
	unmounted := host.newCommand("backup", "run", host.location)
	mounted := exec.Command("unshare", append([]string{"--mount", "sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`, share, mountPoint}, unmounted.Args...)...)
	mounted.Env = unmounted.Env
	result := testcluster.RunCommand(t, mounted)
	require.Zero(t, result.ExitCode, result.Stderr)

	for _, location := range []string{host.location, mountPoint, filepath.Join(mountPoint, "another", "repository")} {
		require.Contains(t, host.requireExitCode(1, "backup", "run", location).Stderr, "no volume is mounted at "+mountPoint)
	}
	host.environment = append(host.environment, "XDG_CONFIG_HOME="+os.DevNull)
	require.Contains(t, host.requireExitCode(1, "backup", "run", host.location).Stderr, "writable configuration directory")
	entries, err := os.ReadDir(mountPoint)
	require.NoError(t, err)
	require.Empty(t, entries)
}

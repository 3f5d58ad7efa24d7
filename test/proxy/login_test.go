package proxy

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
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRunningSyncAdoptsOnlyALoginOfTheSameUserAndCluster(t *testing.T) {
	t.Parallel()
	cluster, otherCluster := testcluster.Start(t, localcluster.Options{}), testcluster.Start(t, localcluster.Options{})
	laptop, namesake, colleague := cluster.CreateDevice("ana", "laptop"), otherCluster.CreateDevice("ana", "laptop"), cluster.CreateDevice("ben", "laptop")
	home, directory, configDirectory := api.DeriveHomeNamespaceID("ana"), t.TempDir(), t.TempDir()
	require.NoError(t, laptop.SetMember(t.Context(), home, "ben", api.RoleEditor))
	newCommand := func(arguments ...string) *exec.Cmd {
		command := cluster.NewCommand("", arguments...)
		command.Env = slices.DeleteFunc(command.Env, func(variable string) bool { return strings.HasPrefix(variable, "TESSERA_") })
		command.Env = append(command.Env, "HOME="+configDirectory, "XDG_CONFIG_HOME="+configDirectory)
		return command
	}
	logIn := func(target *testcluster.Cluster, token string) {
		result := testcluster.RunCommand(t, newCommand("login", target.Gateways[0], "--token", token, "--ca-file", target.CAFile))
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	waitForStatus := func(text string) {
		testcluster.WaitUntil(t, "the status contains "+text, func() bool {
			return strings.Contains(testcluster.RunCommand(t, newCommand("status", directory, "--json")).Stdout, text)
		})
	}
	logIn(cluster, laptop.Token)
	process := newCommand("sync", "ana", directory)
	require.NoError(t, process.Start())
	defer func() { _, _ = process.Process.Kill(), process.Wait() }() // The exit status is that of the signal.
	waitForStatus(`"synced"`)
	identity, err := laptop.GetIdentity(t.Context())
	require.NoError(t, err)
	require.NoError(t, cluster.Admin.RevokeDevice(t.Context(), "ana", identity.Device))
	waitForStatus("unauthenticated")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cut.txt"), []byte("first cut"), 0o600))

	logIn(otherCluster, namesake.Token)
	waitForStatus("another cluster")
	logIn(cluster, colleague.Token)
	waitForStatus("user ben instead of ana")
	desktop := cluster.CreateDevice("ana", "desktop")
	logIn(cluster, desktop.Token)
	var file api.FileInfo
	testcluster.WaitUntil(t, "the save arrives", func() bool {
		file, err = desktop.Stat(t.Context(), home, client.Query{Path: "cut.txt"})
		return err == nil
	})
	require.Equal(t, "ana", file.User)
	waitForStatus(`"synced"`)
	_, err = namesake.Stat(t.Context(), home, client.Query{Path: "cut.txt"})
	require.Equal(t, api.CodeNotFound, api.GetCode(err))
}

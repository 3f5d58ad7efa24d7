package drive

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDriveOfTheService(t *testing.T) {
	t.Parallel()
	cluster, home := startCluster(t), t.TempDir()
	ana, ben := cluster.CreateDevice("ana", "laptop"), cluster.CreateDevice("ben", "laptop")
	project, mountpoint := cluster.CreateNamespace(ana.Client, "project"), filepath.Join(home, "My Drive")
	newCommand := func(arguments ...string) *exec.Cmd {
		command := cluster.NewCommand(ana.Token, arguments...)
		command.Dir = home
		command.Env = append(command.Env, "HOME="+home, "TMPDIR="+home, "XDG_CONFIG_HOME=", "XDG_CACHE_HOME=", "XDG_STATE_HOME=", "DBUS_SESSION_BUS_ADDRESS=unix:path="+home+"/absent")
		return command
	}
	runCLI := func(expectedExitCode int, arguments ...string) string {
		t.Helper()
		result := testcluster.RunCommand(t, newCommand(arguments...))
		require.Equal(t, expectedExitCode, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
		return result.Stdout + result.Stderr
	}
	startProcess := func(arguments ...string) *exec.Cmd {
		process, log := newCommand(arguments...), &strings.Builder{}
		process.Stderr = log
		require.NoError(t, process.Start())
		t.Cleanup(func() {
			_, _, _ = process.Process.Kill(), process.Wait(), exec.Command("fusermount3", "-uz", mountpoint).Run()
			require.NotContains(t, log.String(), "DATA RACE")
		})
		return process
	}
	waitUntilMounted := func() {
		testcluster.WaitUntil(t, "the drive is mounted", func() bool { return ipc.IsListening(mountpoint) })
	}
	requireRemoteFile := func(path, expected string) {
		t.Helper()
		runCLI(0, "status", "--wait")
		content, err := ana.ReadFile(t.Context(), project, path, 0)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}

	runCLI(0, "mount", "My Drive", "--background", "--cache-directory", "disk")
	require.Contains(t, runCLI(1, "status", "--wait"), "is not mounted")
	require.Contains(t, runCLI(1, "mount", "other", "--background"), "service remove")
	require.Contains(t, runCLI(1, "sync", "project", "disk", "--background"), "overlaps")
	require.NoError(t, os.Rename(filepath.Join(home, "disk"), filepath.Join(home, "unmounted")))
	service := startProcess("service", "run")
	testcluster.WaitUntil(t, "the missing cache is reported", func() bool { return strings.Contains(runCLI(0, "status"), "cache directory is missing") })
	require.NoError(t, os.Rename(filepath.Join(home, "unmounted"), filepath.Join(home, "disk")))
	waitUntilMounted()

	require.NoFileExists(t, filepath.Join(mountpoint, "project", "a")) // A project that was never opened would become a symlink.
	runCLI(0, "sync", "project", "complete", "--background")
	runCLI(0, "mount", "My Drive", "--background", "--cache-size", "1GB")
	require.NoError(t, os.WriteFile(filepath.Join(mountpoint, "project", "a"), []byte("1"), 0o644))
	requireRemoteFile("a", "1")
	testcluster.WaitUntil(t, "the synced directory has the file", func() bool { return syscall.Access(filepath.Join(home, "complete", "a"), 0) == nil })

	require.NoError(t, os.WriteFile(filepath.Join(mountpoint, "project", "b"), []byte("2"), 0o644))
	require.NoError(t, service.Process.Kill())
	require.Error(t, service.Wait())
	cluster.CreateNamespace(ben.Client, "joined", "ana")
	startProcess("service", "run")
	waitUntilMounted()
	requireRemoteFile("b", "2")
	testcluster.WaitUntil(t, "the new namespace is shown", func() bool { return syscall.Access(filepath.Join(mountpoint, "joined"), 0) == nil })

	// The first read of the stub follows the remount, and the writer's close is the last use of the old mount.
	require.NoError(t, os.WriteFile(filepath.Join(home, "complete", "stub"), []byte(strings.Repeat("remote", 100_000)), 0o644))
	testcluster.WaitUntil(t, "the drive has the stub", func() bool { return syscall.Access(filepath.Join(mountpoint, "project", "stub"), 0) == nil })
	reader, err := syscall.Open(filepath.Join(mountpoint, "project", "stub"), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	writer, err := os.Create(filepath.Join(mountpoint, "project", "render"))
	require.NoError(t, err)
	_, err = writer.WriteString("3")
	require.NoError(t, err)
	runCLI(0, "mount", "My Drive", "--background", "--cache-size", "2GB")
	_, err = syscall.Read(reader, make([]byte, 1))
	require.ErrorIs(t, err, syscall.ENOTCONN)
	waitUntilMounted()
	requireLocalRender := func(expected string) {
		t.Helper()
		content, err := os.ReadFile(writer.Name())
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	requireLocalRender("3")
	_, err = writer.WriteString("late")
	require.ErrorIs(t, err, syscall.ENOTCONN)
	_, _ = syscall.Close(reader), writer.Close() // Their filesystem is gone.
	requireRemoteFile("render", "3")
	requireLocalRender("3")

	require.NoError(t, os.Rename(filepath.Join(home, "disk"), filepath.Join(home, "unmounted")))
	require.Error(t, os.WriteFile(filepath.Join(mountpoint, "joined", "hidden"), []byte("4"), 0o644))
	testcluster.WaitUntil(t, "the missing cache is reported", func() bool { return strings.Contains(runCLI(0, "status"), "cache directory is missing") })
	require.NoDirExists(t, filepath.Join(home, "disk"))
	require.NoError(t, os.Rename(filepath.Join(home, "unmounted"), filepath.Join(home, "disk")))
	waitUntilMounted()

	openFile, err := os.OpenFile(filepath.Join(mountpoint, "project", "a"), os.O_RDWR, 0)
	require.NoError(t, err)
	runCLI(0, "service", "remove", "My Drive")
	_, err = openFile.WriteString("unnoticed")
	require.Error(t, err)
	_ = openFile.Close() // Its filesystem is gone.
	require.NoDirExists(t, filepath.Join(mountpoint, "project"))
	require.NotContains(t, runCLI(0, "status"), "My Drive")

	startProcess("mount", "My Drive", "--cache-directory", "disk")
	waitUntilMounted()
	require.Contains(t, runCLI(0, "status", "--wait"), "My Drive: synced")
}

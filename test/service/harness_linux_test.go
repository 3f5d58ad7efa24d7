package service

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestServiceProcess(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	for _, scenarios := range []map[string]func(*testing.T, *laptop){lifecycleScenarios, notificationScenarios, installationScenarios} {
		for name, run := range scenarios {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				run(t, newLaptop(t, cluster, strings.ToLower(name)))
			})
		}
	}
}

// laptop is a user with a home directory and a saved login. Its commands reach no session bus or service manager of the machine.
type laptop struct {
	testcluster.Device
	t           *testing.T
	cluster     *testcluster.Cluster
	user, home  string
	executable  string
	environment []string
	process     *exec.Cmd
}

type combinedStatus struct {
	State            status.State    `json:"state"`
	Reason           string          `json:"reason"`
	IsServiceRunning bool            `json:"service_running"`
	Directories      []status.Report `json:"directories"`
}

func newLaptop(t *testing.T, cluster *testcluster.Cluster, user string) *laptop {
	home, err := syncer.ResolvePath(t.TempDir())
	require.NoError(t, err)
	l := &laptop{t: t, cluster: cluster, user: user, home: home, executable: cluster.Executable}
	l.environment = []string{
		"HOME=" + home, "TMPDIR=" + home, "PATH=" + filepath.Join(home, "bin") + ":/usr/bin:/bin", "XDG_RUNTIME_DIR=" + home,
		"DBUS_SESSION_BUS_ADDRESS=unix:path=" + filepath.Join(home, "absent"),
	}
	l.saveLogin(cluster.CreateDevice(user, "laptop"))
	return l
}

func (l *laptop) getPath(elements ...string) string {
	return filepath.Join(append([]string{l.home}, elements...)...)
}

func (l *laptop) saveLogin(device testcluster.Device) {
	l.Device = device
	require.NoError(l.t, os.MkdirAll(l.getPath(".config/tessera"), 0o700))
	profile := map[string]any{"format_version": 1, "url": strings.Join(l.cluster.Gateways, ","), "token": device.Token, "ca_file": l.cluster.CAFile}
	require.NoError(l.t, atomicfile.WriteJSON(l.getPath(".config/tessera/profile.json"), profile))
}

func (l *laptop) newCommand(arguments ...string) *exec.Cmd {
	command := localcluster.NewChildCommand(l.t.Context(), l.executable, arguments...)
	command.Env, command.Dir = slices.Clone(l.environment), l.home
	return command
}

// runCLI returns the standard output and error.
func (l *laptop) runCLI(expectedExitCode int, arguments ...string) string {
	l.t.Helper()
	result := testcluster.RunCommand(l.t, l.newCommand(arguments...))
	require.Equal(l.t, expectedExitCode, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	return result.Stdout + result.Stderr
}

func (l *laptop) startProcess(arguments ...string) *exec.Cmd {
	log, err := os.CreateTemp(l.home, "log")
	require.NoError(l.t, err)
	process := l.newCommand(arguments...)
	process.Stderr = log
	require.NoError(l.t, process.Start())
	l.t.Cleanup(func() {
		_, _, _ = process.Process.Kill(), process.Wait(), log.Close()
		output, _ := os.ReadFile(log.Name())
		if assert.NotContains(l.t, string(output), "DATA RACE") && l.t.Failed() {
			l.t.Logf("%.4000s", output)
		}
	})
	return process
}

func (l *laptop) startService() {
	l.process = l.startProcess("service", "run")
	l.waitForStatus("the service runs", func(combined combinedStatus) bool { return combined.IsServiceRunning })
}

func (l *laptop) stopService() {
	require.NoError(l.t, l.process.Process.Signal(syscall.SIGTERM))
	require.NoError(l.t, l.process.Wait())
}

func (l *laptop) killService() {
	require.NoError(l.t, l.process.Process.Kill())
	require.Error(l.t, l.process.Wait())
}

// addDirectory creates a namespace, and syncs it in the background with the directory name of the home.
func (l *laptop) addDirectory(name string, flags ...string) api.NamespaceID {
	l.t.Helper()
	namespace := l.cluster.CreateNamespace(l.Client, name)
	l.runCLI(0, append([]string{"sync", name, name, "--background"}, flags...)...)
	return namespace
}

func (l *laptop) writeFile(path, content string) {
	require.NoError(l.t, os.WriteFile(l.getPath(path), []byte(content), 0o644))
}

func (l *laptop) waitForStatus(description string, isExpected func(combinedStatus) bool) (combined combinedStatus) {
	l.t.Helper()
	defer func() {
		if l.t.Failed() {
			l.t.Logf("last status: %+v", combined)
		}
	}()
	testcluster.WaitUntil(l.t, description, func() bool {
		combined = combinedStatus{}
		return json.Unmarshal([]byte(testcluster.RunCommand(l.t, l.newCommand("status", "--json")).Stdout), &combined) == nil && isExpected(combined)
	})
	return combined
}

func (l *laptop) waitForState(name string, expected status.State) (report status.Report) {
	l.t.Helper()
	l.waitForStatus(name+" is "+string(expected), func(combined combinedStatus) bool {
		index := slices.IndexFunc(combined.Directories, func(report status.Report) bool { return report.Directory == l.getPath(name) })
		if index >= 0 {
			report = combined.Directories[index]
		}
		return report.State == expected
	})
	return report
}

func (l *laptop) requireRemoteFile(namespace api.NamespaceID, path, expected string) {
	l.t.Helper()
	content, err := l.ReadFile(l.t.Context(), namespace, path, 0)
	require.NoError(l.t, err)
	require.Equal(l.t, expected, string(content))
}

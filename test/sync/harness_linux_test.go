package sync

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// scenario receives two stopped devices of a new namespace.
type scenario func(t *testing.T, ana, ben *device)

func TestSyncProcess(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"purge.enabled": "true"}})
	for _, scenarios := range []map[string]scenario{commandScenarios, detectionScenarios, volumeScenarios, absenceScenarios, holdScenarios, attributeScenarios, programScenarios, baseScenarios, groupScenarios, usageScenarios, permissionScenarios, selectionScenarios, companionScenarios, replacedVolumeScenarios, hiddenWriteScenarios, encryptionScenarios, waitingScenarios, omissionScenarios, importScenarios, administrationScenarios} {
		for name, run := range scenarios {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				ana, ben := createDevices(t, cluster)
				run(t, ana, ben)
			})
		}
	}
}

type device struct {
	testcluster.Device
	t         *testing.T
	cluster   *testcluster.Cluster
	namespace api.NamespaceID
	root      string
	process   *exec.Cmd
	// registryParent keeps the processes of one test from searching the directories of another.
	registryParent string
	// prepareCommand, if set, adjusts each command of the device before it starts.
	prepareCommand func(*exec.Cmd)
}

func (d *device) newCommand(arguments ...string) *exec.Cmd {
	command := d.cluster.NewCommand(d.Token, arguments...)
	command.Env = append(command.Env, "XDG_CACHE_HOME="+d.registryParent, "TMPDIR="+d.registryParent)
	if d.prepareCommand != nil {
		d.prepareCommand(command)
	}
	return command
}

func createDevices(t *testing.T, cluster *testcluster.Cluster) (ana, ben *device) {
	createDevice := func(user string) *device {
		root, err := syncer.ResolvePath(filepath.Join(t.TempDir(), "root"))
		require.NoError(t, err)
		require.NoError(t, os.Mkdir(root, 0o755))
		return &device{Device: cluster.CreateDevice(user, "laptop"), t: t, cluster: cluster, root: root, registryParent: filepath.Dir(filepath.Dir(root))}
	}
	ana, ben = createDevice("ana"), createDevice("ben")
	ana.namespace = cluster.CreateNamespace(ana.Client, "shared", "ben")
	ben.namespace = ana.namespace
	return ana, ben
}

func (d *device) startSync(arguments ...string) {
	log, err := os.CreateTemp(d.t.TempDir(), "log")
	require.NoError(d.t, err)
	process := d.newCommand(append([]string{"sync", d.namespace.String(), d.root}, arguments...)...)
	process.Stderr, d.process = log, process
	require.NoError(d.t, process.Start())
	d.t.Cleanup(func() {
		_, _, _ = process.Process.Kill(), process.Wait(), log.Close()
		output, _ := os.ReadFile(log.Name())
		if assert.NotContains(d.t, string(output), "DATA RACE") && d.t.Failed() {
			d.t.Logf("%.4000s", output)
		}
	})
}

func (d *device) sendSignal(signal syscall.Signal) {
	require.NoError(d.t, d.process.Process.Signal(signal))
}

func (d *device) stopSync() {
	d.sendSignal(syscall.SIGTERM)
	require.NoError(d.t, d.process.Wait())
}

func (d *device) killSync() {
	d.sendSignal(syscall.SIGKILL)
	require.Error(d.t, d.process.Wait())
}

// runCLI returns the standard output and error.
func (d *device) runCLI(expectedExitCode int, arguments ...string) string {
	d.t.Helper()
	result := testcluster.RunCommand(d.t, d.newCommand(arguments...))
	require.Equal(d.t, expectedExitCode, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	return result.Stdout + result.Stderr
}

func (d *device) syncOnce(expectedExitCode int, arguments ...string) string {
	d.t.Helper()
	return d.runCLI(expectedExitCode, append([]string{"sync", "--once", d.namespace.String(), d.root}, arguments...)...)
}

// runShell runs script in the root and returns its output.
func (d *device) runShell(script string) string {
	d.t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = d.root
	output, err := command.CombinedOutput()
	require.NoError(d.t, err, "%s", output)
	return string(output)
}

func (d *device) getStatus() (report status.Report) {
	require.NoError(d.t, json.Unmarshal([]byte(d.runCLI(0, "status", "--json", d.root)), &report))
	return report
}

func (d *device) waitForReport(description string, isExpected func(status.Report) bool) (report status.Report) {
	d.t.Helper()
	defer func() {
		if d.t.Failed() {
			d.t.Logf("last status: %+v", report)
		}
	}()
	testcluster.WaitUntil(d.t, description, func() bool {
		var err error
		report, err = ipc.Send(d.root, ipc.GetStatus)
		return err == nil && isExpected(report)
	})
	return report
}

func (d *device) waitForState(expected status.State) status.Report {
	d.t.Helper()
	return d.waitForReport("the state is "+string(expected), func(report status.Report) bool { return report.State == expected })
}

func (d *device) waitForFile(path string) {
	testcluster.WaitUntil(d.t, path+" exists", func() bool { _, err := os.Lstat(filepath.Join(d.root, path)); return err == nil })
}

func (d *device) getSeq() api.Seq {
	namespace, err := d.GetNamespace(d.t.Context(), d.namespace)
	require.NoError(d.t, err)
	return namespace.Seq
}

func (d *device) countRevisions(path string) int {
	history, err := d.ListPage(d.t.Context(), d.namespace, client.History, client.Query{Path: path})
	require.NoError(d.t, err)
	return len(history.Files)
}

// describeTree returns the type, content, mtime and executable bit of each entry.
func (d *device) describeTree() map[string]string {
	entries, root := map[string]string{}, os.DirFS(d.root)
	require.NoError(d.t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.Name() == names.StateDirectory:
			return fs.SkipDir
		case entry.IsDir():
			entries[path] = "directory"
		case entry.Type() == fs.ModeSymlink:
			entries[path], err = fs.ReadLink(root, path)
		default:
			info, err := entry.Info()
			require.NoError(d.t, err)
			data, err := fs.ReadFile(root, path)
			entries[path] = fmt.Sprintf("%x %d %o", sha256.Sum256(data), info.ModTime().UnixNano(), info.Mode()&0o100)
			return err
		}
		return err
	}))
	return entries
}

func startBoth(ana, ben *device) {
	ana.startSync()
	ben.startSync()
	requireConvergence(ana, ben)
}

// requireConvergence waits until both clients are synced at the end of the journal, and compares their trees.
func requireConvergence(ana, ben *device) {
	ana.t.Helper()
	testcluster.WaitUntil(ana.t, "both devices are at the end of the journal", func() bool {
		anaCursor, benCursor := ana.waitForState(status.Synced).Cursor, ben.waitForState(status.Synced).Cursor
		return anaCursor == benCursor && anaCursor == ana.getSeq()
	})
	require.Equal(ana.t, ana.describeTree(), ben.describeTree())
}

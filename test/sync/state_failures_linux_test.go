package sync

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestStateAndRootFailures(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	for name, run := range map[string]scenario{
		"failed fsync": testFailedFsyncPausesSync, "retargeted symlink": testSyncFollowsARetargetedSymlink, "new directories": testNewDirectoriesAreFsynced,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ana, ben := createDevices(t, cluster)
			run(t, ana, ben)
		})
	}
}

func testFailedFsyncPausesSync(t *testing.T, ana, ben *device) {
	skipWithoutProgram(t, "strace")
	startBoth(ana, ben)
	var logFlags []string
	for number := range 100 { // Each attempt to resume creates a log.
		logFlags = append(logFlags, fmt.Sprintf("--trace-path=%s/.tessera/state/%06d.log", ben.root, number))
	}
	for _, pathFlags := range [][]string{logFlags, {"--trace-path=" + ben.root}} {
		tracer := exec.CommandContext(t.Context(), "strace", append(pathFlags, "-f", "-qq", "-o", os.DevNull, "-p", fmt.Sprint(ben.process.Process.Pid),
			"--trace=fsync,fdatasync", "--inject=fsync,fdatasync:error=EIO")...)
		require.NoError(t, tracer.Start())
		report := ben.waitForReport("sync is paused", func(report status.Report) bool {
			if report.State == status.Synced { // strace may not have been attached during the last change.
				ben.runShell("mktemp -d -p .")
			}
			return report.State == status.Paused
		})
		require.Contains(t, report.Reason, "input/output error")
		require.NoError(t, tracer.Process.Signal(syscall.SIGTERM))
		_ = tracer.Wait() // It ends by the signal.
		ana.runShell("echo line >> incoming")
		ben.runShell("echo line >> outgoing")
		requireConvergence(ana, ben)
		require.Zero(t, ben.getStatus().ConflictCount)
	}
	ben.stopSync()
}

func testSyncFollowsARetargetedSymlink(t *testing.T, ana, ben *device) {
	parent := filepath.Dir(ana.root)
	ana.runShell("echo r1 > cut; ln -s root ../link")
	ana.root = filepath.Join(parent, "link")
	ana.startSync()
	ben.startSync()
	ana.root = filepath.Join(parent, "root")
	requireConvergence(ana, ben)
	for _, step := range []struct{ name, script string }{
		{"copied", "cp -a root copied; ln -sfn copied link"},
		{"moved", "mv copied moved; ln -sfn moved link"},
	} {
		seq := ana.getSeq()
		ana.runShell("cd ..; " + step.script)
		ana.root = filepath.Join(parent, step.name)
		requireConvergence(ana, ben)
		require.Equal(t, seq, ana.getSeq())
		ana.runShell("echo line >> cut")
		requireConvergence(ana, ben)
	}
	require.Equal(t, "r1\nline\nline\n", ben.runShell("cat *"))
	ana.stopSync()
}

// traceFsyncs runs a command of the device, and returns its calls of fsync with the paths of their descriptors.
func (d *device) traceFsyncs(environment []string, arguments ...string) string {
	command, tracePath := d.newCommand(arguments...), filepath.Join(d.t.TempDir(), "trace")
	traced := exec.Command("strace", append([]string{"-f", "-y", "-o", tracePath, "--seccomp-bpf", "--trace=fsync"}, command.Args...)...)
	traced.Env, traced.Stdin = append(command.Env, environment...), strings.NewReader(d.Token+"\n")
	output, err := traced.CombinedOutput()
	require.NoError(d.t, err, "%s", output)
	trace, err := os.ReadFile(tracePath)
	require.NoError(d.t, err)
	return string(trace)
}

func testNewDirectoriesAreFsynced(t *testing.T, ana, _ *device) {
	skipWithoutProgram(t, "strace")
	trace := ana.traceFsyncs(nil, "sync", "--once", ana.namespace.String(), ana.root+"/new/films")
	trace, _, hasState := strings.Cut(trace, ".tessera/state") // The engine fsyncs the root for other reasons.
	require.True(t, hasState)
	for _, parent := range []string{"", "/new", "/new/films"} {
		require.Contains(t, trace, "<"+ana.root+parent+">")
	}
	var serverURL string
	for _, variable := range ana.cluster.BuildClientEnvironment(ana.Token) {
		if value, isURL := strings.CutPrefix(variable, "TESSERA_URL="); isURL {
			serverURL = value
		}
	}
	trace = ana.traceFsyncs([]string{"XDG_CONFIG_HOME=" + ana.root + "/config"}, "login", serverURL, "--token", "-")
	for _, parent := range []string{"", "/config", "/config/tessera"} {
		require.Contains(t, trace, "<"+ana.root+parent+">")
	}
}

package sync

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
)

func (d *device) hasRemoteEntry(entryPath string) bool {
	_, err := d.Stat(d.t.Context(), d.namespace, client.Query{Path: entryPath})
	if api.GetCode(err) != api.CodeNotFound {
		require.NoError(d.t, err)
	}
	return err == nil
}

func TestSelectionAndBindingCommands(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"exclusion is relative to DIRECTORY and must match an entry": func(t *testing.T, ana, _ *device) {
			ana.syncScript("mkdir -p ep1/renders; echo r1 > ep1/renders/take; ln -s ep1 link")
			for _, mistypedPath := range []string{"renders", "root/ep1/renders", "link/renders"} {
				require.Contains(t, ana.runCLI(2, "select", ana.root, "--exclude", mistypedPath), "no entry")
			}
			ana.runCLI(0, "select", filepath.Join(ana.root, "ep1"), "--exclude", "renders")
			require.Equal(t, []string{"ep1/renders"}, ana.getStatus().ExcludedPaths)
		},
		"exclusion of a stopped client names unsent files and deletes nothing": func(t *testing.T, ana, _ *device) {
			ana.syncScript("mkdir renders; echo r1 > renders/take")
			ana.runShell("echo r1 > renders/unsent; echo r1 > pending")
			require.Contains(t, ana.runCLI(0, "select", ana.root, "--exclude", "renders"), "renders/unsent")
			ana.runShell("rm -r renders")
			ana.syncOnce(0, "--include", "renders")
			require.Equal(t, "r1\n", ana.runShell("cat renders/take"))
		},
		"reused name of a namespace is refused": func(t *testing.T, ana, _ *device) {
			ana.runShell("echo r1 > cut")
			ana.runCLI(0, "namespace", "rename", ana.namespace.String(), "yearly")
			ana.runCLI(0, "sync", "yearly", ana.root, "--once")
			ana.runCLI(0, "namespace", "rename", "yearly", "former")
			require.Contains(t, ana.runCLI(0, "sync", "yearly", ana.root, "--once"), "from former")
			ana.runCLI(0, "namespace", "create", "yearly")
			ana.runShell("rm cut")
			require.Contains(t, ana.runCLI(1, "sync", "yearly", ana.root, "--once"), "is another namespace")
			require.True(t, ana.hasRemoteEntry("cut"))
		},
		"reused path of a directory is refused": func(t *testing.T, ana, _ *device) {
			ana.runShell("echo r1 > cut")
			ana.runCLI(0, "sync", ana.formatRemote("current"), ana.root, "--once")
			ana.runCLI(0, "mv", ana.formatRemote("current"), ana.formatRemote("ep1"))
			ana.runCLI(0, "sync", ana.formatRemote("current"), ana.root, "--once")
			require.Equal(t, "ep1", ana.getStatus().RemotePath)
			ana.runCLI(0, "put", filepath.Join(ana.root, "cut"), ana.formatRemote("current/script"))
			ana.runShell("rm cut")
			require.Contains(t, ana.runCLI(1, "sync", ana.formatRemote("current"), ana.root), "is another entry")
			require.True(t, ana.hasRemoteEntry("ep1/cut"))
		},
		"copied binding is refused for local paths": func(t *testing.T, ana, ben *device) {
			ana.runShell("echo r1 > cut")
			ana.runCLI(0, "sync", ana.formatRemote("ep1"), ana.root, "--once")
			ana.runCLI(0, "sync", ana.formatRemote("ep2"), ben.root, "--once")
			ana.runShell("cp -a . " + ben.root)
			require.Contains(t, ana.runCLI(1, "lock", filepath.Join(ben.root, "cut")), "was copied")
		},
		"copied state is rebuilt": func(t *testing.T, ana, ben *device) {
			ana.runShell("echo r1 > cut")
			ana.runCLI(0, "sync", ana.formatRemote("ep1"), ana.root, "--once")
			ana.runCLI(0, "sync", ana.formatRemote("ep2"), ben.root, "--once")
			ben.runShell("rm -r .tessera/state; cp -a " + ana.root + "/.tessera/state .tessera")
			ana.runCLI(0, "sync", ana.formatRemote("ep2"), ben.root, "--once")
			require.True(t, ana.hasRemoteEntry("ep1/cut"))
		},
		"package is no root": func(t *testing.T, ana, _ *device) {
			require.Contains(t, ana.runCLI(2, "sync", ana.formatRemote("Edit.fcpbundle"), ana.root, "--once"), "package")
			ana.runCLI(0, "sync", ana.formatRemote("Edit"), ana.root, "--once")
			ana.runCLI(0, "mv", ana.formatRemote("Edit"), ana.formatRemote("Edit.fcpbundle"))
			ana.runShell("echo r1 > event")
			require.Contains(t, ana.runCLI(1, "sync", ana.formatRemote("Edit"), ana.root, "--once"), "package")
		},
		"subdirectory follows the ignore file of the project": func(t *testing.T, ana, ben *device) {
			ana.syncScript("mkdir ep1; echo '*.pek' > .tesseraignore")
			ben.runShell("echo r1 > mix.pek; echo r1 > notes")
			ben.prepareCommand = replaceArgument(ben.namespace.String(), ben.formatRemote("ep1"))
			ben.startSync()
			ben.waitForState(status.Synced)
			require.False(t, ana.hasRemoteEntry("ep1/mix.pek"))
			ana.syncScript("echo /ep1/private > .tesseraignore")
			ben.requireLocalPaths("mix.pek", "notes")
			require.NoError(t, os.WriteFile(filepath.Join(ben.root, "private"), nil, 0o600))
			ben.requireLocalPaths("mix.pek", "notes", "private")
			require.True(t, ana.hasRemoteEntry("ep1/mix.pek"))
			require.False(t, ana.hasRemoteEntry("ep1/private"))
		},
	})
}

func replaceArgument(previous, replacement string) func(*exec.Cmd) {
	return func(command *exec.Cmd) {
		if index := slices.Index(command.Args, previous); index >= 0 {
			command.Args[index] = replacement
		}
	}
}

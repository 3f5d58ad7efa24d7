package service

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var installationScenarios = map[string]func(*testing.T, *laptop){
	"Installation": func(t *testing.T, l *laptop) {
		if _, err := exec.LookPath("systemd-analyze"); err != nil {
			prerequisite.ReportMissing(t, "systemd-analyze is not installed")
		}
		require.NoError(t, os.Mkdir(l.getPath("bin"), 0o700))
		// The test takes the place of systemd: it starts the service once that has been requested.
		require.NoError(t, exec.Command("sh", "-c", `printf '#!/bin/sh\necho "$*" >> "$HOME/systemctl.log"\n' > "$0"; chmod +x "$0"`, l.getPath("bin/systemctl")).Run())
		l.executable = l.getPath(`100%h "a" 'b' \n $HOME é`, "tessera")
		require.NoError(t, os.Mkdir(filepath.Dir(l.executable), 0o700))
		require.NoError(t, exec.Command("cp", l.cluster.Executable, l.executable).Run())
		l.environment = append(l.environment, "XDG_CACHE_HOME="+l.getPath(`cache %u "c"`))

		installation := l.startProcess("service", "install", "--upload-limit", "5MB")
		waitForLocalFile(t, l.getPath("systemctl.log"), "--user daemon-reload\n--user restart tessera.service\n")
		l.startService()
		require.NoError(t, installation.Wait())
		linkPath := l.getPath(".config/systemd/user/default.target.wants/tessera.service")
		unit, err := os.ReadFile(linkPath)
		require.NoError(t, err)
		require.NotContains(t, string(unit), l.Token)

		verification := exec.Command("systemd-analyze", "--user", "verify", l.getPath(".config/systemd/user/tessera.service"))
		verification.Env = l.environment
		require.Equal(t, testcluster.CommandResult{}, testcluster.RunCommand(t, verification))
		verification = exec.Command(verification.Path, verification.Args[1:]...)
		verification.Env = append(l.environment, "SYSTEMD_LOG_LEVEL=debug") // It then prints the unit as parsed.
		parsed := testcluster.RunCommand(t, verification).Stdout
		require.Contains(t, parsed, "Environment: XDG_CACHE_HOME="+l.getPath(`cache %u "c"`)+"\n")
		require.Contains(t, parsed, `100%h \"a\" 'b' \\n \$\$HOME é/tessera"`)

		l.runCLI(0, "service", "uninstall")
		require.NoError(t, l.process.Wait())
		entries, err := os.ReadDir(filepath.Dir(linkPath))
		require.NoError(t, err)
		require.Empty(t, entries)
		require.NoFileExists(t, l.getPath(".config/systemd/user/tessera.service"))
		l.runCLI(0, "service", "uninstall")
	},
}

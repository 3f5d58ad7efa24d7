package service

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const configPath = ".config/tessera/service/config.json"

var lifecycleScenarios = map[string]func(*testing.T, *laptop){
	"AddCrashRemove": func(t *testing.T, l *laptop) {
		require.Contains(t, l.runCLI(1, "status"), "not a synced directory")
		early := l.addDirectory("early")
		l.writeFile("early/a", "1")
		require.Contains(t, l.runCLI(1, "status", "--wait"), "service is not running")
		l.startService()
		require.Contains(t, l.runCLI(1, "service", "run"), "already running")
		late := l.addDirectory("late", "--exclude", "cache")
		l.writeFile("late/b", "2")
		l.runCLI(0, "status", "--wait")
		l.requireRemoteFile(early, "a", "1")
		l.requireRemoteFile(late, "b", "2")
		for path, expected := range map[string]os.FileMode{configPath: 0o600, ".config/tessera/service": 0o700} {
			info, err := os.Stat(l.getPath(path))
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm())
		}

		require.NoError(t, os.Mkdir(l.getPath("late/renders"), 0o755))
		l.runCLI(0, "sync", "late", "late", "--background", "--exclude", "renders", "--max-deletes", "7")
		l.killService()
		l.writeFile("late/c", "3")
		l.startService()
		l.runCLI(0, "status", "--wait")
		l.requireRemoteFile(late, "c", "3")
		require.Equal(t, []string{"cache", "renders"}, l.waitForState("late", status.Synced).ExcludedPaths)

		l.runCLI(0, "service", "remove", "late")
		l.runCLI(1, "service", "remove", "late")
		require.NotContains(t, l.runCLI(0, "status"), "late")
		l.writeFile("late/d", "4")
		l.runCLI(0, "sync", "late", "late", "--once")
		l.requireRemoteFile(late, "b", "2")
		l.stopService()
	},
	"ForegroundExclusion": func(t *testing.T, l *laptop) {
		namespace := l.addDirectory("served")
		l.startService()
		l.runCLI(0, "status", "--wait")
		require.Contains(t, l.runCLI(1, "sync", "served", "served"), "in use")
		l.runCLI(2, "sync", "served", "served/inner", "--background")
		l.stopService()

		l.cluster.CreateNamespace(l.Client, "manual")
		foreground := l.startProcess("sync", "served", "served", "manual", "manual")
		l.waitForState("manual", status.Synced)
		l.waitForStatus("both run", func(combined combinedStatus) bool { return combined.Directories[1].IsRunning })
		l.startService()
		require.Contains(t, l.runCLI(1, "sync", "manual", "manual", "--background"), "in use")
		require.NoError(t, foreground.Process.Kill())
		require.Error(t, foreground.Wait())
		l.writeFile("served/a", "1")
		waitForRemoteFile(t, l.Device, namespace, "a", "1")
		require.NotContains(t, l.runCLI(0, "status"), "manual")
	},
	"MissingDirectory": func(t *testing.T, l *laptop) {
		missing, present := l.addDirectory("missing"), l.addDirectory("present")
		l.writeFile("missing/a", "1")
		l.startService()
		l.runCLI(0, "status", "--wait")
		require.NoError(t, os.Rename(l.getPath("missing"), l.getPath("elsewhere")))
		l.waitForState("missing", status.Paused)
		l.killService()
		l.startService()
		l.waitForState("missing", status.Paused)
		require.NoDirExists(t, l.getPath("missing"))

		require.NoError(t, os.Mkdir(l.getPath("missing"), 0o755)) // An empty mount point.
		l.killService()
		l.startService()
		require.Contains(t, l.waitForState("missing", status.Paused).Reason, "not mounted")
		l.writeFile("present/b", "2")
		l.runCLI(1, "status", "--wait")
		l.requireRemoteFile(present, "b", "2")
		require.NoError(t, os.Remove(l.getPath("missing")))

		l.writeFile("elsewhere/c", "3")
		require.NoError(t, os.Rename(l.getPath("elsewhere"), l.getPath("missing")))
		l.waitForState("missing", status.Synced)
		l.requireRemoteFile(missing, "a", "1")
		l.requireRemoteFile(missing, "c", "3")
	},
	"RevokedMembership": func(t *testing.T, l *laptop) {
		owner := l.cluster.CreateDevice("owner", "laptop")
		shared := l.cluster.CreateNamespace(owner.Client, "shared", l.user)
		l.startService()
		own := l.addDirectory("own")
		l.runCLI(0, "sync", "shared", "shared", "--background")
		l.runCLI(0, "status", "--wait")
		require.NoError(t, owner.RemoveMember(t.Context(), shared, l.user))
		l.waitForState("shared", status.Offline)
		l.writeFile("shared/unsent", "1")
		l.killService()
		l.startService()
		l.writeFile("own/a", "2")
		waitForRemoteFile(t, l.Device, own, "a", "2")
		l.waitForState("shared", status.Offline)
		require.NoError(t, owner.SetMember(t.Context(), shared, l.user, api.RoleEditor))
		waitForRemoteFile(t, owner, shared, "unsent", "1")
	},
	"Logins": func(t *testing.T, l *laptop) {
		require.NoError(t, os.Remove(l.getPath(".config/tessera/profile.json")))
		l.startService()
		require.Contains(t, l.runCLI(1, "status", "--wait"), "tessera login")
		l.saveLogin(l.Device)
		namespace := l.addDirectory("first")
		l.runCLI(0, "status", "--wait")

		l.saveLogin(l.cluster.CreateDevice("stranger", "laptop"))
		require.Contains(t, l.runCLI(1, "sync", "stranger", "other", "--background"), "does not use the login")
		require.NoDirExists(t, l.getPath("other"))
		l.saveLogin(l.cluster.CreateDevice(l.user, "renamed"))
		l.addDirectory("second")

		require.NoError(t, l.RevokeDevice(t.Context(), l.user, l.ID))
		l.waitForState("first", status.Offline)
		l.writeFile("first/unsent", "1")
		l.saveLogin(l.cluster.CreateDevice(l.user, "replacement"))
		waitForRemoteFile(t, l.Device, namespace, "unsent", "1")
	},
	"DamagedConfiguration": func(t *testing.T, l *laptop) {
		l.startService()
		var commands sync.WaitGroup
		var namespace api.NamespaceID
		for index := range 4 {
			name := fmt.Sprint("concurrent", index)
			namespace = l.cluster.CreateNamespace(l.Client, name)
			commands.Go(func() {
				result := testcluster.RunCommand(t, l.newCommand("sync", name, name, "--background"))
				assert.Zero(t, result.ExitCode, result.Stderr)
			})
		}
		commands.Wait()
		l.writeFile(configPath, `{"format_version": 1, "direc`)
		combined := l.waitForStatus("the damage is reported", func(combined combinedStatus) bool { return combined.State == status.Paused })
		require.Contains(t, combined.Reason, "config.json")
		require.Len(t, combined.Directories, 4)
		require.Contains(t, l.runCLI(1, "service", "remove", "concurrent0"), "config.json")
		l.writeFile(configPath, `{"format_version": 1, "folders": []}`)
		require.Contains(t, l.runCLI(1, "service", "remove", "concurrent0"), `unknown field "folders"`)
		l.writeFile(configPath, `{"format_version": 1, "directories": [{"path": "/films/"}]}`)
		require.Contains(t, l.runCLI(1, "service", "remove", "concurrent0"), `expected "/films"`)
		l.writeFile("concurrent3/a", "1")
		waitForRemoteFile(t, l.Device, namespace, "a", "1")
	},
	"LimitChangesAtOnce": func(t *testing.T, l *laptop) {
		l.startService()
		namespace := l.addDirectory("limited", "--upload-limit", "20kB")
		content := string(testcluster.GenerateContent(1, 16<<20)) // 14 minutes at the limit.
		l.writeFile("limited/clip", content)
		l.runCLI(1, "status", "--wait", "--timeout", "3s")
		l.addDirectory("unlimited", "--upload-limit", "0")
		waitForRemoteFile(t, l.Device, namespace, "clip", content)
	},
}

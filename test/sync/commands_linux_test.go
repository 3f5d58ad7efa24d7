package sync

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func newResolutionScenario(keptVersion, expectedContents string) scenario {
	return func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > f.txt")
		ana.syncOnce(0)
		ben.syncOnce(0)
		ana.runShell("echo ana > f.txt")
		ben.runShell("echo ben > f.txt")
		require.Equal(t, status.Pending, ben.getStatus().State)
		ana.syncOnce(0)
		ben.syncOnce(3)
		ben.syncOnce(0)
		ben.runShell("rm -r .tessera *")
		for _, current := range []*device{ana, ben} {
			current.syncOnce(0)
			require.Equal(t, 1, current.getStatus().ConflictCount)
			require.Regexp(t, `f \(conflict ben laptop [-0-9]+\)\.txt`, current.runCLI(0, "conflicts", current.root))
		}
		ana.runCLI(0, "resolve", "--keep", keptVersion, filepath.Join(ana.root, "f.txt"))
		ben.syncOnce(0)
		require.Zero(t, ben.getStatus().ConflictCount)
		require.Equal(t, expectedContents, ben.runShell("test -f f.txt; sort *"))
	}
}

var commandScenarios = map[string]scenario{
	"conflict is resolved by keeping both":         newResolutionScenario("both", "ana\nben\n"),
	"conflict is resolved by keeping the copy":     newResolutionScenario("copy", "ben\n"),
	"conflict is resolved by keeping the original": newResolutionScenario("original", "ana\n"),
	"package conflict is resolved by keeping the copy": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir a.logicx; echo ana > a.logicx/x")
		ben.runShell("mkdir a.logicx; echo ben > a.logicx/y")
		ana.syncOnce(0)
		ben.syncOnce(3)
		ana.runCLI(0, "resolve", "--keep", "copy", ana.namespace.String()+":a.logicx")
		startBoth(ana, ben)
		require.Equal(t, "a.logicx/y\n", ana.runShell("ls */*"))
		require.Zero(t, ana.getStatus().ConflictCount)
	},
	"deleted directory is restored and purged file is removed on devices": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir -p d/e; echo r1 > d/e/f; echo r1 > d/secret")
		startBoth(ana, ben)
		revision := fmt.Sprint(ana.getSeq())
		ben.runShell("rm -r d")
		requireConvergence(ana, ben)
		ben.stopSync()
		ana.runCLI(0, "restore", "--revision", revision, ana.namespace.String()+":d")
		_, err := ana.cluster.Admin.Purge(t.Context(), ana.namespace, "d/secret")
		require.NoError(t, err)
		ben.startSync()
		requireConvergence(ana, ben)
		require.Equal(t, "d/e/f\n", ben.runShell("find d -type f"))
	},
	"invalid use is refused": func(t *testing.T, ana, _ *device) {
		ana.syncOnce(2, "--upload-limit", "fast")
		ana.syncOnce(2, "--exclude", "../x")
		require.Contains(t, ana.runCLI(1, "status", ana.root), "not a synced directory")
		ana.startSync()
		ana.waitForState(status.Synced)
		require.Contains(t, ana.syncOnce(1), "in use")
		require.Contains(t, ana.runCLI(1, "sync", "ana", ana.root), "is synced with namespace")
	},
	"nested directories are refused": func(t *testing.T, ana, ben *device) {
		ana.syncOnce(0)
		require.Contains(t, ana.runCLI(2, "sync", "--once", ana.namespace.String(), filepath.Join(ana.root, "a/b")), "cannot be nested")
		require.NoDirExists(t, filepath.Join(ana.root, "a"))
		ben.runCLI(0, "sync", "--once", ben.namespace.String(), filepath.Join(ben.root, "a/b"))
		require.Contains(t, ben.syncOnce(2), "cannot be nested")
	},
	"empty directory argument is not the working directory": func(t *testing.T, ana, _ *device) {
		command := ana.cluster.NewCommand(ana.Token, "sync", "--once", ana.namespace.String(), "")
		command.Dir = ana.root
		require.Equal(t, 2, testcluster.RunCommand(t, command).ExitCode)
		require.Empty(t, ana.runShell("ls -A"))
	},
	"exclusion may be an absolute local path": func(t *testing.T, ana, _ *device) {
		ana.runShell("mkdir private cache; echo r1 > private/f; echo r1 > cache/f")
		seq := ana.getSeq()
		ana.syncOnce(0, "--exclude", filepath.Join(ana.root, "private"), "--exclude", "/cache/")
		require.Equal(t, []string{"private", "cache"}, ana.getStatus().ExcludedPaths)
		require.Equal(t, seq, ana.getSeq())
	},
	"namespace name that commands cannot address is refused": func(t *testing.T, ana, _ *device) {
		require.Contains(t, ana.runCLI(1, "namespace", "create", "ana"), "already")
		require.Contains(t, ana.runCLI(2, "namespace", "create", "a:b"), "NAMESPACE:PATH")
	},
	"token may have a byte order mark and CRLF": func(t *testing.T, ana, _ *device) {
		ana.Token = "\ufeff" + ana.Token + "\r\n"
		require.Contains(t, ana.syncOnce(0), "synced")
	},
	"local path in a remote argument is explained": func(t *testing.T, ana, _ *device) {
		require.Contains(t, ana.runCLI(1, "restore", filepath.Join(ana.root, "f")), "NAMESPACE:PATH")
	},
	"link lifetime may be given in days": func(t *testing.T, ana, _ *device) {
		ana.runCLI(0, "link", "create", ana.namespace.String()+":", "--whole-namespace", "--expires", "30d")
		links, err := ana.ListShareLinks(t.Context(), ana.namespace)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().AddDate(0, 0, 30), links[0].ExpiresAt, 12*time.Hour)
	},
	"control characters are escaped and a pipe blocks only itself": func(t *testing.T, ana, _ *device) {
		ana.runShell("mkfifo '\x1b[2Jpipe'; echo r1 > f")
		output := ana.syncOnce(1)
		require.Contains(t, output, "[2Jpipe")
		require.NotContains(t, output, "\x1b")
		require.Equal(t, 1, ana.countRevisions("f"))
	},
	"locked file shows the holder and syncs after the unlock": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > f")
		startBoth(ana, ben)
		ana.runCLI(0, "lock", ana.namespace.String()+":f")
		ben.runShell("echo ben > f; echo r1 > other")
		require.Contains(t, ben.waitForState(status.Blocked).Blocked[0].Reason, `"ana"`)
		ana.waitForFile("other")
		ana.runCLI(0, "unlock", ana.namespace.String()+":f")
		requireConvergence(ana, ben)
	},
	"viewer keeps local edits and still downloads": func(t *testing.T, ana, ben *device) {
		require.NoError(t, ana.SetMember(t.Context(), ana.namespace, "ben", api.RoleViewer))
		ana.runShell("echo ana > f; echo ana > g")
		ben.runShell("echo ben > f")
		ana.syncOnce(0)
		require.Contains(t, ben.syncOnce(3), "forbidden")
		require.Equal(t, "ana\nana\nben\n", ben.runShell("sort *"))
	},
	"small save overtakes a limited bulk upload": func(t *testing.T, ana, ben *device) {
		ana.runShell("head -c 200000000 /dev/urandom > bulk")
		ana.startSync("--upload-limit", "500kB")
		ben.startSync()
		ana.waitForReport("the upload runs", func(report status.Report) bool { return report.UploadedBytes > 0 })
		ana.runShell("echo r1 > small")
		ben.waitForFile("small")
		require.NoFileExists(t, filepath.Join(ben.root, "bulk"))
	},
	"move between namespaces commits the destination first": func(t *testing.T, ana, ben *device) {
		home := ben.cluster.CreateNamespace(ben.Client, "home")
		arguments := []string{home.String(), ben.root + "-home", "--delete-delay", "1s"}
		ben.runShell("mkdir job; head -c 3000000 /dev/urandom > job/f; touch marker")
		ben.syncOnce(0, arguments...)
		ben.runShell("mv job ../root-home/; rm marker")
		seq := ben.getSeq()
		ben.startSync(append(arguments, "--upload-limit", "10kB")...)
		testcluster.WaitUntil(t, "the unrelated deletion is committed", func() bool { return ben.getSeq() > seq })
		ben.killSync()
		writer, err := os.OpenFile(ben.root+"-home/job/f", os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = writer.WriteString("an unfinished write keeps the destination pending")
		require.NoError(t, err)
		ben.syncOnce(1, arguments...)
		require.NoError(t, writer.Close())
		_, err = ana.Stat(t.Context(), ana.namespace, client.Query{Path: "job/f"})
		require.NoError(t, err)

		ben.syncOnce(0, arguments...)
		_, err = ben.Stat(t.Context(), home, client.Query{Path: "job/f"})
		require.NoError(t, err)
		deleted, err := ana.ListPage(t.Context(), ana.namespace, client.Deleted, client.Query{})
		require.NoError(t, err)
		require.Equal(t, []string{"job", "ben"}, []string{deleted.Files[0].Path, deleted.Files[0].User})
	},
}

func TestSyncSurvivesFailoversAndWorksOffline(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	ana, ben := createDevices(t, cluster)
	startBoth(ana, ben)
	var gateways []*localcluster.Node
	saveCount := 0
	for _, member := range cluster.Nodes {
		if member.Role == "storage" {
			continue
		} else if member.Role == "gateway" {
			gateways = append(gateways, member)
		}
		ana.runShell("echo save >> f")
		require.NoError(t, member.Kill())
		requireConvergence(ana, ben)
		cluster.StartNodes(member)
		cluster.WaitUntilHealthy()
		saveCount++
	}
	require.NoError(t, localcluster.ForEachNode(gateways, (*localcluster.Node).Kill))
	ben.waitForState(status.Offline)
	ana.stopSync()
	ana.runShell("echo offline >> f")
	ana.startSync()
	ana.waitForState(status.Offline)
	cluster.StartNodes(gateways...)
	requireConvergence(ana, ben)
	require.Equal(t, saveCount+1, ana.countRevisions("f"))
}

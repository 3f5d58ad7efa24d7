package sync

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
)

var administrationScenarios = map[string]scenario{
	"ArchivedAndRenamedNamespace": testArchivedAndRenamedNamespace,
	"QuotaAndSupersededPurge":     testQuotaAndSupersededPurge,
	"OfflineEditOfPurgedVersion":  testOfflineEditOfPurgedVersion,
	"ImportOverQuota":             testImportOverQuota,
}

func (d *device) runAdministratorCLI(arguments ...string) string {
	d.t.Helper()
	result := d.cluster.RunCLI(d.cluster.AdminToken, arguments...)
	require.Zero(d.t, result.ExitCode, result.Stderr)
	return result.Stdout
}

func (d *device) waitForRefusal(code api.Code) status.Report {
	d.t.Helper()
	return d.waitForReport("the status names "+string(code), func(report status.Report) bool {
		return report.State == status.Blocked && strings.Contains(fmt.Sprint(report), string(code))
	})
}

func testArchivedAndRenamedNamespace(t *testing.T, ana, ben *device) {
	id := ana.namespace.String()
	ana.runShell("echo first > edited; echo kept > deleted")
	startBoth(ana, ben)
	requireConvergence(ana, ben)
	ana.runCLI(0, "namespace", "archive", id)
	ben.runShell("echo second > edited; rm deleted; head -c 3000000 /dev/urandom > large")
	ben.waitForRefusal(api.CodeNamespaceArchived)
	ben.stopSync()
	ana.runCLI(0, "namespace", "rename", id, "renamed-"+id)
	ben.startSync()
	ben.waitForRefusal(api.CodeNamespaceArchived)

	ana.runAdministratorCLI("namespace", "unarchive", "renamed-"+id)
	ben.waitForState(status.Synced)
	requireConvergence(ana, ben)
	require.Equal(t, "edited\nlarge\nsecond\n", ana.runShell("ls; cat edited"))
}

func testQuotaAndSupersededPurge(t *testing.T, ana, ben *device) {
	id := ana.namespace.String()
	for range 3 {
		ana.runShell("head -c 2000000 /dev/urandom > cut")
		ana.syncOnce(0)
		if len(ben.describeTree()) == 0 {
			ben.syncOnce(0) // This device later reads the entries of the purged versions.
		}
	}
	ana.runAdministratorCLI("namespace", "quota", id, "7MB")
	ana.runShell("head -c 3000000 /dev/urandom > large; echo fits > small")
	ana.startSync()
	ana.waitForRefusal(api.CodeQuotaExceeded)
	ana.waitForReport("only the large file is blocked", func(report status.Report) bool { return report.BlockedCount == 1 && report.PendingCount == 0 })
	require.Equal(t, 1, ana.countRevisions("small"))

	purge := []string{"purge", id + ":cut", "--superseded", "--older-than", "0s"}
	require.Contains(t, ana.runAdministratorCLI(append(purge, "--dry-run")...), "Would purge 2 versions")
	require.Contains(t, ana.runAdministratorCLI(append(purge, "--yes")...), "Purged 2 versions")
	ana.waitForState(status.Synced)
	ben.startSync()
	requireConvergence(ana, ben)
	usage, err := ben.MeasureUsage(t.Context(), ben.namespace)
	require.NoError(t, err)
	require.Equal(t, api.Usage{Namespace: ben.namespace, Name: "shared", FileCount: 3, CurrentBytes: 5_000_005, TotalBytes: 5_000_005, QuotaBytes: 7_000_000}, usage)

	ana.runCLI(1, "restore", id+":", "--whole-namespace", "--revision", "1")
	require.Contains(t, ana.runCLI(0, "log", id+":cut"), "(content purged)")
	_, err = ana.ReadFile(t.Context(), ana.namespace, "cut", 0)
	require.NoError(t, err, "a restore to a purged version keeps the file")
}

func testOfflineEditOfPurgedVersion(t *testing.T, ana, ben *device) {
	const overwriteAll = "mkdir -p edit.fcpbundle; for name in edited moved edit.fcpbundle/index; do head -c 5000000 /dev/urandom > $name; done"
	ana.runShell(overwriteAll)
	ana.syncOnce(0)
	ben.syncOnce(0)
	expectedSums := strings.Fields(ben.runShell("echo ben | tee -a edited edit.fcpbundle/index >/dev/null; mv moved renamed; sha256sum edited edit.fcpbundle/index | cut -c-64"))
	for range 2 {
		ana.runShell(overwriteAll)
		ana.syncOnce(0)
	}
	expectedSums = append(expectedSums, strings.Fields(ana.runShell("sha256sum edited moved edit.fcpbundle/index | cut -c-64"))...)
	require.Contains(t, ana.runAdministratorCLI("purge", ana.namespace.String(), "--superseded", "--older-than", "0s", "--yes"), "Purged 6 versions")

	startBoth(ana, ben)
	requireConvergence(ana, ben)
	require.Subset(t, strings.Fields(ana.runShell("find . -name .tessera -prune -o -type f -exec sha256sum {} + | cut -c-64")), expectedSums)
}

func testImportOverQuota(t *testing.T, ana, _ *device) {
	id := ana.namespace.String()
	ana.runAdministratorCLI("namespace", "quota", id, "3MB")
	ana.runShell("for name in a b c; do head -c 2000000 /dev/urandom > $name; done")
	manifest := filepath.Join(t.TempDir(), "manifest")
	require.Contains(t, ana.runCLI(1, "import", ana.root, id+":card"), "quota_exceeded")
	ana.runAdministratorCLI("namespace", "quota", id, "none")
	ana.runCLI(0, "import", ana.root, id+":card", "--manifest", manifest)
	require.Equal(t, "a: OK\nb: OK\nc: OK\n", ana.runShell("sha256sum --check "+manifest+" | sort"))
}

package backup_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const fixtureDirectory = "../../internal/repository/testdata/version-1"

var newFixtureDirectory = flag.String("write-repository-fixture", "", "write a repository of the current format to this `directory`")

// fixtureRevisions are in alice's namespace "project". The fixture also has the purged file "secret".
var fixtureRevisions = []savedRevision{{"notes", 1, 1, 300}, {"notes", 2, 2, 200}, {"media/clip", 3, 3, 500}}

func TestWriteRepositoryFixture(t *testing.T) {
	if *newFixtureDirectory == "" {
		t.Skip("-write-repository-fixture is not set")
	}
	f := newFixtureWithOptions(t, eagerGCOptions)
	host := newBackupHost(t, *newFixtureDirectory, nil).withCluster(&f.Manifest, f.createBackupToken())
	require.Equal(t, fixtureRevisions[0], f.requireRevision("notes", 0, 1, 300))
	host.runBackup()
	packPaths, err := filepath.Glob(filepath.Join(host.location, "packs", "*", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(packPaths[0]))
	host.requireExitCode(1, "backup", "verify", host.location)
	require.Equal(t, fixtureRevisions[1], f.requireRevision("notes", 1, 2, 200))
	host.runBackup()
	require.Equal(t, fixtureRevisions[2], f.requireRevision("media/clip", 0, 3, 500))
	f.requireRevision("secret", 0, 4, 100)
	_, err = f.runDelayedBackup(host.location, func() error { return f.purgeAndCollect("secret") })
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(host.location, "lock")))
}

func copyFixture(t *testing.T) *backupHost {
	host := newBackupHost(t, t.TempDir(), nil)
	require.NoError(t, os.CopyFS(host.location, os.DirFS(fixtureDirectory)))
	return host
}

func TestRepositoryFixtureRestoresEveryRevision(t *testing.T) {
	t.Parallel()
	restored := copyFixture(t).restoreLocally(t.TempDir())
	device, err := restored.admin.CreateDevice(t.Context(), "alice", "new laptop")
	require.NoError(t, err)
	alice := restored.connect(device.Token)
	namespace, err := alice.ResolveNamespace(t.Context(), "project")
	require.NoError(t, err)
	(&fixture{t: t, namespace: namespace.ID}).requireReadable(alice, fixtureRevisions...)
	_, err = alice.ReadFile(t.Context(), namespace.ID, "secret", 4)
	require.Equal(t, api.CodePurged, api.GetCode(err))
	restored.waitUntilUndamaged()
}

func TestRestoreDrillOfTheRunbookWorksAsWritten(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("jq"); err != nil {
		prerequisite.ReportMissing(t, "jq is not on PATH")
	}
	runbook, err := os.ReadFile("../../docs/operators/runbook.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(runbook), "\n## Restore drill\n")
	section, _, _ = strings.Cut(section, "\n## ")
	script := "set -e\ntrap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n"
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		script += match[1]
	}
	host := copyFixture(t)
	command := localcluster.NewChildCommand(t.Context(), "bash", "-c", script)
	command.Dir = t.TempDir()
	command.Env = append(host.newCommand().Env, "REPOSITORY="+host.location, "NAMESPACE=project",
		"PATH="+filepath.Dir(testcluster.BuildCommand(t, "tessera"))+string(os.PathListSeparator)+os.Getenv("PATH"))
	result := testcluster.RunCommand(t, command)
	require.Zero(t, result.ExitCode, "%s\n%s", result.Stdout, result.Stderr)
	require.Regexp(t, `(?s)Lost blocks: +0\n.*alice`, result.Stdout)
	requireExtracted(t, filepath.Join(command.Dir, "drill-files"), fixtureRevisions[1:]...)
}

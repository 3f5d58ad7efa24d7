package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// runAs runs a command with token, checks its exit code and returns all of its output.
func (f *fixture) runAs(token string, expectedExitCode int, arguments ...string) string {
	f.t.Helper()
	result := f.RunCLI(token, arguments...)
	require.Equal(f.t, expectedExitCode, result.ExitCode, "%q: %s", arguments, result.Stderr)
	return result.Stdout + result.Stderr
}

func (f *fixture) runAsAdmin(expectedExitCode int, arguments ...string) string {
	f.t.Helper()
	return f.runAs(f.AdminToken, expectedExitCode, arguments...)
}

// readTree maps each path of namespace to its kind and content ID.
func (f *fixture) readTree(namespace api.NamespaceID) map[string]string {
	tree := map[string]string{}
	for file, err := range f.Admin.List(f.t.Context(), namespace, client.Tree, client.Query{Limit: 3}) {
		require.NoError(f.t, err)
		tree[file.Path] = fmt.Sprint(file.Kind, file.ContentID)
	}
	return tree
}

func writeLocalFile(t *testing.T, path, content string) string {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func TestFileCommandsAndExitStatuses(t *testing.T) {
	f := startFixture(t, localcluster.Options{Settings: map[string]string{"purge.enabled": "true"}})
	local := writeLocalFile(t, filepath.Join(t.TempDir(), "50% a#b?.txt"), "first")
	const remote = "project:docs/50% a#b?.txt"
	f.runAsAdmin(0, "put", local, "project:docs/")
	writeLocalFile(t, local, "second")
	require.Contains(t, f.runAsAdmin(3, "put", local, remote), "--base")
	f.runAsAdmin(0, "put", local, remote, "--base", "1")
	f.runAsAdmin(3, "put", local, remote, "--base", "1")
	require.Equal(t, "first", f.runAsAdmin(0, "get", remote, "-", "--revision", "1"))

	f.runAsAdmin(0, "mv", remote, "project:docs/\x1b[2J")
	require.Contains(t, f.runAsAdmin(0, "ls", "project:docs"), `\x1b[2J`)
	var revisions []api.FileInfo
	require.NoError(t, json.Unmarshal([]byte(f.runAsAdmin(0, "log", "project:docs/\x1b[2J", "--json")), &revisions))
	require.Len(t, revisions, 3)

	f.runAsAdmin(0, "cp", "project:docs/\x1b[2J", "project:docs/copy")
	f.runAsAdmin(1, "rm", "project:docs")
	f.runAsAdmin(0, "rm", "-r", "project:docs")
	f.runAsAdmin(1, "get", "project:docs/copy", local)
	require.FileExists(t, local)
	f.runAsAdmin(0, "restore", "project:docs/copy")
	require.Equal(t, "second", f.runAsAdmin(0, "get", f.namespace.String()+":docs/copy", "-"))

	f.runAsAdmin(2, "purge", "project:docs/copy")
	f.runAsAdmin(0, "purge", "project:docs/copy", "--yes")
	require.Contains(t, f.runAsAdmin(1, "get", "project:docs/copy", "-"), "purged")

	f.runAsAdmin(1, "put", local, "project:../a")
	f.runAs("unknown-token", 1, "ls", "project:")
	for _, arguments := range [][]string{{"put"}, {"unknown"}, {"namespace", "unknown"}, {"ls", "--unknown"}} {
		f.runAsAdmin(2, arguments...)
	}
}

func TestDirectoryRestoreAndCopyReproduceTheTree(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for _, path := range []string{"edited", "renamed", "moved-out/a", "deleted/b/c", "replaced", "unchanged"} {
		f.saveFile("job/"+path, 0, 200000)
	}
	expected, seq := f.readTree(f.namespace), f.getSeq()
	f.saveFile("job/edited", 1, 5)
	f.saveFile("job/added", 0, 5)
	f.runAsAdmin(0, "mv", "project:job/renamed", "project:job/other")
	f.runAsAdmin(0, "mv", "project:job/moved-out", "project:outside")
	f.runAsAdmin(0, "rm", "-r", "project:job/deleted")
	f.runAsAdmin(0, "rm", "project:job/replaced")
	f.saveFile("job/replaced/child", 0, 5)

	f.runAsAdmin(0, "restore", "project:job", "--revision", fmt.Sprint(seq))
	f.runAsAdmin(0, "rm", "-r", "project:outside")
	require.Equal(t, expected, f.readTree(f.namespace))

	archive := f.CreateNamespace(f.Admin, "archive")
	f.runAsAdmin(0, "mv", "project:job", "archive:")
	require.Equal(t, expected, f.readTree(archive))
	require.Empty(t, f.readTree(f.namespace))
	f.verifyRevisions()
}

func TestSharingLockingAndLogin(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.saveFile("cut", 0, 5)
	bob := f.CreateDevice("bob", "laptop")
	f.runAs(bob.Token, 1, "ls", "project:")
	f.runAsAdmin(0, "share", "project", "bob")
	f.runAs(bob.Token, 0, "lock", "project:cut")
	require.Contains(t, f.runAsAdmin(1, "rm", "project:cut"), "bob")
	require.Contains(t, f.runAsAdmin(0, "locks", "project"), "bob")
	f.runAsAdmin(1, "unlock", "project:cut")
	f.runAsAdmin(0, "unlock", "project:cut", "--force")
	require.Contains(t, f.runAsAdmin(0, "log", "project"), "break_lock")

	home := t.TempDir()
	for _, arguments := range [][]string{{"login", f.Gateways[0], "--ca-file", f.CAFile, "--token", "-"}, {"ls", "project:"}} {
		command := f.NewCommand("", arguments...)
		command.Env, command.Stdin = []string{"HOME=" + home}, strings.NewReader(bob.Token+"\r\n")
		result := testcluster.RunCommand(t, command)
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	f.runAsAdmin(0, "unshare", "project", "bob")
	f.runAs(bob.Token, 1, "ls", "project:")
}

func TestRemoveWithABaseRefusesAnotherFileOfTheSameCommit(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	created, err := f.Admin.Apply(t.Context(), f.namespace,
		api.Operation{Op: api.OpPut, Path: "final/poster"}, api.Operation{Op: api.OpPut, Path: "draft/poster"})
	require.NoError(t, err)
	f.runAsAdmin(0, "mv", "project:final", "project:old")
	f.runAsAdmin(0, "mv", "project:draft", "project:final")
	f.runAsAdmin(3, "rm", "project:final/poster", "--base", fmt.Sprint(created.Seq))
	f.runAsAdmin(0, "rm", "project:old/poster", "--base", fmt.Sprint(created.Seq))
	f.runAsAdmin(0, "rm", "-r", "project:final", "--base", fmt.Sprint(f.getSeq()))
}

package webdav

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func newCommand(t testing.TB, program string, arguments ...string) *exec.Cmd {
	if _, err := exec.LookPath(program); err != nil {
		prerequisite.ReportMissing(t, "%s is not installed", program)
	}
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = t.TempDir()
	return command
}

func testLitmus(t *testing.T, f fixture) {
	output, err := newCommand(t, "litmus", "--keep-going", f.cluster.Gateways[0]+"/dav/campaign/", f.ana.user, f.ana.Token).CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Equal(t, 5, strings.Count(string(output), " 0 failed. 100.0%"), "%s", output)
	assert.NotRegexp(t, "(?i)skipped|warning", string(output))
}

// runRclone defines the remote "tessera:", whose top level has the namespaces.
func (a *agent) runRclone(arguments ...string) (output string, err error) {
	password, err := newCommand(a.t, "rclone", "obscure", "--", a.Token).Output()
	require.NoError(a.t, err)
	command := newCommand(a.t, "rclone", append([]string{"--config", "", "--stats", "0"}, arguments...)...)
	command.Env = append(os.Environ(), "RCLONE_CONFIG_TESSERA_TYPE=webdav", "RCLONE_CONFIG_TESSERA_VENDOR=owncloud", "RCLONE_CONFIG_TESSERA_URL="+a.gateways[0]+"/dav",
		"RCLONE_CONFIG_TESSERA_USER="+a.user, "RCLONE_CONFIG_TESSERA_PASS="+strings.TrimSpace(string(password)))
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (a *agent) requireRclone(arguments ...string) string {
	a.t.Helper()
	output, err := a.runRclone(arguments...)
	require.NoError(a.t, err, output)
	return output
}

func writeFiles(t testing.TB, directory string, contents contentByPath) {
	for path, content := range contents {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte(content), 0o600))
	}
}

func testRclone(t *testing.T, f fixture) {
	source, downloaded := t.TempDir(), t.TempDir()
	writeFiles(t, source, contentByPath{"empty": "", "é & #1?/100%.txt": "text", "a/b/large": string(testcluster.GenerateContent(1, 1500000)), "obsolete": "x"})
	f.ana.requireRclone("sync", source, "tessera:campaign/tree")
	assert.Contains(t, f.ana.requireRclone("sync", "--verbose", source, "tessera:campaign/tree"), "nothing to transfer")
	writeFiles(t, source, contentByPath{"empty": "changed"})
	require.NoError(t, os.Remove(filepath.Join(source, "obsolete")))
	f.ana.requireRclone("sync", source, "tessera:campaign/tree")
	f.ben.requireRclone("moveto", "tessera:campaign/tree", "tessera:campaign/moved")
	f.ben.requireRclone("copy", "tessera:campaign/moved", "tessera:campaign/copied")
	f.ben.requireRclone("copy", "tessera:campaign/copied", downloaded)
	f.ben.requireRclone("check", source, downloaded)
	f.ben.requireRclone("purge", "tessera:campaign/copied")
	assert.Equal(t, "moved/\n", f.ben.requireRclone("lsf", "--quiet", "tessera:campaign"))
	assert.Zero(t, f.countConflicts(t))
}

// testRcloneKeepsUnseenRevision expects a failure: rclone finds another size at the path after each of its three attempts, and tries to delete it.
func testRcloneKeepsUnseenRevision(t *testing.T, f fixture) {
	f.ana.createFile("cut.txt", "old")
	source := t.TempDir()
	writeFiles(t, source, contentByPath{"cut.txt": "newer"})
	output, err := f.ben.runRclone("copy", "--verbose", source, "tessera:campaign")
	require.Error(t, err, output)
	assert.Contains(t, output, "has content from another device")
	assert.Equal(t, contentByPath{"cut.txt": "old", "cut!.txt": "newer"}, f.ana.readFiles(""))
	assert.Equal(t, 1, f.countConflicts(t))
}

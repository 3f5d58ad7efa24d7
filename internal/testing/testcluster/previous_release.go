package testcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// previousCommit is the last release of the previous cluster version.
	previousCommit = "7b4767fc745a4d4154fe0eba039b61db27a8f08c"
	// baseCommit is the last release of api.BaseClusterVersion.
	baseCommit = "247be6d0e95c3ba495fc98863970c71fb7516f12"
)

// BuildPreviousRelease returns the path of the tessera program of previousCommit, which it keeps in bin/.
// It skips the test if the repository lacks that commit. The caller is a package directly below test/.
func BuildPreviousRelease(t *testing.T) string { return buildCommit(t, previousCommit) }

// BuildBaseRelease is BuildPreviousRelease for baseCommit.
func BuildBaseRelease(t *testing.T) string { return buildCommit(t, baseCommit) }

func buildCommit(t *testing.T, commit string) string {
	root, err := filepath.Abs(filepath.Join("..", ".."))
	require.NoError(t, err)
	if output, err := exec.Command("git", "-C", root, "cat-file", "-e", commit+"^{commit}").CombinedOutput(); err != nil {
		t.Skipf("commit %s is not available, as in a shallow clone or a source archive: %v: %s", commit, err, output)
	}
	path := filepath.Join(root, "bin", "release-"+commit[:7], "tessera")
	if _, err := os.Stat(path); err == nil {
		return path
	}
	source := t.TempDir()
	runProgram := func(directory, name string, arguments ...string) {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s %v: %s", name, arguments, output)
	}
	archivePath := filepath.Join(source, "source.tar")
	runProgram(root, "git", "archive", "--output", archivePath, commit, "go.mod", "go.sum", "api", "block", "client", "cmd", "internal")
	runProgram(source, "tar", "-xf", archivePath)
	// The rename keeps a concurrent or interrupted run from using a partial file.
	partialPath := path + "." + filepath.Base(filepath.Dir(source))
	runProgram(source, "go", "build", "-buildvcs=false", "-o", partialPath, "./cmd/tessera")
	require.NoError(t, os.Rename(partialPath, path))
	return path
}

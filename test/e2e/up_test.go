package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func runTessera(t *testing.T, arguments ...string) testcluster.CommandResult {
	return testcluster.RunCommand(t, localcluster.NewChildCommand(t.Context(), testcluster.BuildCommand(t, "tessera"), arguments...))
}

// startDemo runs "tessera up --demo" until the returned function is called.
func startDemo(t *testing.T, directory string, output io.Writer) (*localcluster.Manifest, func()) {
	manifestPath := filepath.Join(directory, localcluster.ManifestFileName)
	require.NoError(t, os.RemoveAll(manifestPath))
	command := localcluster.NewChildCommand(t.Context(), testcluster.BuildCommand(t, "tessera"),
		"up", "--demo", "--dir", directory, "--port", "0", "--storage-nodes", "3", "--metadata-nodes", "3")
	// By default the race detector delays the exit by 1 s, during which the ports are not reserved.
	command.Env, command.Stderr = append(command.Environ(), "GORACE=atexit_sleep_ms=0"), os.Stderr
	command.Stdout = output
	require.NoError(t, command.Start())
	var manifest *localcluster.Manifest
	testcluster.WaitUntil(t, "cluster.json and the synced directories exist", func() bool {
		var manifestError error
		manifest, manifestError = localcluster.LoadManifest(manifestPath)
		_, directoryError := os.Stat(filepath.Join(directory, "demo", "bob"))
		return manifestError == nil && directoryError == nil
	})
	return manifest, func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
		reservePorts(t, directory)
		for _, member := range manifest.Nodes {
			require.False(t, member.IsRunning(), member.ID)
		}
	}
}

// reservePorts prevents concurrent tests from allocating the ports of the stopped cluster in directory.
func reservePorts(t *testing.T, directory string) {
	t.Helper()
	var layout struct{ Ports localcluster.PortAllocator }
	require.NoError(t, atomicfile.ReadJSON(filepath.Join(directory, "layout.json"), &layout))
	require.NotEmpty(t, layout.Ports.RangeStarts)
	layout.Ports.ReserveRanges()
	t.Cleanup(layout.Ports.Release)
}

func waitForContents(t *testing.T, directory string, expected ...string) {
	testcluster.WaitUntil(t, fmt.Sprintf("the text files of %s hold %q", directory, expected), func() bool {
		paths, err := filepath.Glob(filepath.Join(directory, "*.txt"))
		require.NoError(t, err)
		var contents []string
		for _, path := range paths {
			content, _ := os.ReadFile(path) // The sync client may be renaming it.
			contents = append(contents, string(content))
		}
		slices.Sort(contents)
		return slices.Equal(expected, contents)
	})
}

func TestDemoSyncsAndTurnsConcurrentEditsIntoAConflictCopy(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	alice, bob := filepath.Join(directory, "demo", "alice"), filepath.Join(directory, "demo", "bob")
	first, stop := startDemo(t, directory, nil)
	writeLocalFile(t, filepath.Join(alice, "notes.txt"), "original")
	waitForContents(t, bob, "original")

	refusal := runTessera(t, "up", "--dir", directory, "--port", "0")
	require.Equal(t, 1, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "in use")
	require.FileExists(t, filepath.Join(directory, localcluster.ManifestFileName))
	stop()

	writeLocalFile(t, filepath.Join(alice, "notes.txt"), "by alice")
	writeLocalFile(t, filepath.Join(bob, "notes.txt"), "by bob")
	second, stop := startDemo(t, directory, nil)
	require.Equal(t, first.Gateways, second.Gateways)
	waitForContents(t, alice, "by alice", "by bob")
	waitForContents(t, bob, "by alice", "by bob")
	stop()
}

func TestInvalidUpOptionsCreateNothing(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	directory := filepath.Join(t.TempDir(), "cluster")
	for expectedMessage, arguments := range map[string][]string{
		"address already in use": {"--port", fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)},
		"at least 3":             {"--domains", "2"},
		"unknown setting":        {"--set", "repair.delay=1s"},
	} {
		result := runTessera(t, append([]string{"up", "--dir", directory, "--port", "0"}, arguments...)...)
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr, expectedMessage)
		require.NoDirExists(t, directory)
	}
}

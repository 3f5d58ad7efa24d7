package mount

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/mount/fusefs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var executable = flag.String("executable", "", "the tessera program to test (default: a new build)")

// startCluster skips the test unless this process can mount.
func startCluster(t *testing.T, options localcluster.Options) *testcluster.Cluster {
	if !fusefs.IsAvailable() {
		t.Skip("/dev/fuse or fusermount3 is not available")
	}
	options.Executable = cmp.Or(*executable, options.Executable)
	return testcluster.Start(t, options)
}

// mountProcess is a "tessera mount" of one device.
type mountProcess struct {
	t                    *testing.T
	cluster              *testcluster.Cluster
	device               testcluster.Device
	root, cacheDirectory string
	flags, environment   []string
	command              *exec.Cmd
	exited               chan error
}

func newMount(t *testing.T, cluster *testcluster.Cluster, user string, flags ...string) *mountProcess {
	m := &mountProcess{t: t, cluster: cluster, device: cluster.CreateDevice(user, "laptop"), root: t.TempDir(), cacheDirectory: t.TempDir(), flags: flags}
	t.Cleanup(func() {
		if m.command != nil {
			_ = m.command.Process.Kill() // It may have exited.
			for range m.exited {
			}
		}
		_ = exec.Command("fusermount3", "-u", "-z", "-q", m.root).Run() // It may be unmounted.
	})
	return m
}

func (m *mountProcess) start() *mountProcess {
	var output bytes.Buffer
	command, exited := m.cluster.NewCommand(m.device.Token, append([]string{"mount", m.root, "--cache-directory", m.cacheDirectory}, m.flags...)...), make(chan error, 1)
	command.Env, command.Stderr, m.command, m.exited = append(command.Env, m.environment...), &output, command, exited
	require.NoError(m.t, command.Start())
	go func() {
		err := command.Wait()
		if text := output.Bytes(); bytes.Contains(text, []byte("DATA RACE")) || bytes.Contains(text, []byte("panic")) {
			m.t.Errorf("the mount failed:\n%s", text)
		} else if m.t.Failed() || command.ProcessState.ExitCode() > 0 {
			m.t.Logf("output of the mount:\n%s", text)
		}
		exited <- err
		close(exited)
	}()
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(2 * time.Millisecond) {
		if isMounted(m.root) {
			return m
		}
		require.True(m.t, len(exited) == 0 && time.Now().Before(deadline), "the mount did not start")
	}
}

func isMounted(path string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(path, &volume) == nil && volume.Type == unix.FUSE_SUPER_MAGIC
}

func (m *mountProcess) stop() {
	require.NoError(m.t, m.command.Process.Signal(syscall.SIGTERM))
	require.NoError(m.t, <-m.exited)
}

func (m *mountProcess) kill() {
	require.NoError(m.t, m.command.Process.Kill())
	require.Error(m.t, <-m.exited)
}

func (m *mountProcess) getPath(path string) string { return filepath.Join(m.root, path) }

func (m *mountProcess) runCLI(arguments ...string) testcluster.CommandResult {
	return m.cluster.RunCLI(m.device.Token, arguments...)
}

func (m *mountProcess) waitUntilAcknowledged() {
	m.t.Helper()
	result := m.runCLI("status", m.root, "--wait", "--timeout", testcluster.Timeout.String())
	require.Zero(m.t, result.ExitCode, result.Stdout+result.Stderr)
}

func (m *mountProcess) getStatus() (report status.Report) {
	result := m.runCLI("status", m.root, "--json")
	require.NoError(m.t, json.Unmarshal([]byte(result.Stdout), &report), result.Stderr)
	return report
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// waitForSize does not read the file, so it leaves the base of a save unchanged.
func waitForSize(t *testing.T, path string, size int) {
	testcluster.WaitUntil(t, path+" has the expected size", func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() == int64(size)
	})
}

func runScript(t *testing.T, directory, script string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "timeout", "170", "bash", "-euc", `cd "$0"; `+script, directory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// describeTree maps each path to the hash of its bytes, its symlink target or its type. It returns nil if the tree changes meanwhile.
func describeTree(root string) map[string]string {
	tree := map[string]string{}
	if filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch relativePath := path[len(root):]; {
		case err != nil:
		case entry.Name() == ".tessera":
			return fs.SkipDir
		case entry.IsDir():
			tree[relativePath] = "directory"
		case entry.Type() == fs.ModeSymlink:
			tree[relativePath], err = os.Readlink(path)
		default:
			var content []byte
			content, err = os.ReadFile(path)
			tree[relativePath] = block.Sum(content).String()
		}
		return err
	}) != nil {
		return nil
	}
	return tree
}

package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const privateMountsVariable = "TESSERA_TEST_HAS_PRIVATE_MOUNTS"

// TestMain runs the tests of root in a mount namespace of their own, which releases the mounts of a test that is killed.
func TestMain(m *testing.M) {
	if os.Getuid() != 0 || os.Getenv(privateMountsVariable) != "" {
		os.Exit(m.Run())
	}
	runtime.LockOSThread() // Pdeathsig follows the thread.
	command := exec.Command(os.Args[0], os.Args[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), privateMountsVariable+"=1"), os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := command.Run(); command.ProcessState == nil {
		fmt.Fprintln(os.Stderr, "the tests share the mounts of their caller:", err)
		os.Exit(m.Run())
	}
	os.Exit(command.ProcessState.ExitCode())
}

func requirePrograms(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			prerequisite.ReportMissing(t, "%v", err)
		}
	}
}

func startCluster(t *testing.T) *testcluster.Cluster {
	requirePrograms(t, "fusermount3")
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		prerequisite.ReportMissing(t, "/dev/fuse: %v", err)
	}
	return testcluster.Start(t, localcluster.Options{})
}

// scenario receives two stopped devices of new users, who share the namespace "project".
type scenario func(t *testing.T, ana, ben *device)

func TestDrive(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, scenarios := range []map[string]scenario{fileScenarios, moveScenarios, programScenarios, lifecycleScenarios, accessScenarios, administrationScenarios, cacheScenarios, triggerScenarios} {
		for name, run := range scenarios {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				ana, ben := createDevices(t, cluster, strings.ToLower(name))
				run(t, ana, ben)
			})
		}
	}
}

type device struct {
	testcluster.Device
	t         *testing.T
	cluster   *testcluster.Cluster
	user      string
	namespace api.NamespaceID
	// home is the parent of mountpoint and cacheDirectory. root is the namespace on the drive.
	home, mountpoint, cacheDirectory, root string
	link                                   *link
	process                                *exec.Cmd
	logPath                                string
	// prepareCommand adjusts each command and script of the device before it starts.
	prepareCommand func(*exec.Cmd)
}

func createDevices(t *testing.T, cluster *testcluster.Cluster, userSuffix string) (ana, ben *device) {
	createDevice := func(user string) *device {
		home, err := filepath.EvalSymlinks(t.TempDir())
		require.NoError(t, err)
		d := &device{t: t, cluster: cluster, user: fmt.Sprintf("%s-%.50s", user, userSuffix), home: home, prepareCommand: func(*exec.Cmd) {}, link: startLink(t, cluster.Gateways[0])}
		d.mountpoint, d.cacheDirectory, d.logPath = filepath.Join(home, "my drive"), filepath.Join(home, "cache"), filepath.Join(home, "log")
		d.Device, d.root = cluster.CreateDevice(d.user, "laptop"), filepath.Join(d.mountpoint, "project")
		t.Cleanup(d.cleanUp)
		return d
	}
	ana, ben = createDevice("ana"), createDevice("ben")
	ben.namespace = cluster.CreateNamespace(ben.Client, "project", ana.user)
	ana.namespace = ben.namespace
	return ana, ben
}

func (d *device) cleanUp() {
	if d.process != nil {
		_, _ = d.process.Process.Kill(), d.process.Wait()
		_ = exec.Command("fusermount3", "-u", "-z", "-q", d.mountpoint).Run() // It may be unmounted.
	}
	log, _ := os.ReadFile(d.logPath)
	if assert.NotRegexp(d.t, "DATA RACE|panic", string(log)) && d.t.Failed() {
		d.t.Logf("log of %s:\n%.4000s", d.user, log)
	}
}

func (d *device) newCommand(arguments ...string) *exec.Cmd {
	command := d.cluster.NewCommand(d.Token, arguments...)
	command.Env = append(command.Env, "TESSERA_URL="+d.link.url, "XDG_CACHE_HOME="+d.home, "TMPDIR="+d.home, "GORACE=atexit_sleep_ms=0")
	d.prepareCommand(command)
	return command
}

func isMounted(path string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(path, &volume) == nil && volume.Type == unix.FUSE_SUPER_MAGIC
}

func (d *device) startDrive(flags ...string) {
	d.t.Helper()
	log, err := os.OpenFile(d.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(d.t, err)
	defer log.Close()
	d.process = d.newCommand(append([]string{"mount", d.mountpoint, "--cache-directory", d.cacheDirectory}, flags...)...)
	d.process.Stderr = log
	require.NoError(d.t, d.process.Start())
	testcluster.WaitUntil(d.t, "the drive is mounted", func() bool { return isMounted(d.mountpoint) && ipc.IsListening(d.mountpoint) })
}

func (d *device) stopDrive() {
	d.t.Helper()
	require.NoError(d.t, d.process.Process.Signal(syscall.SIGTERM))
	require.NoError(d.t, d.process.Wait())
}

func (d *device) killDrive() {
	require.NoError(d.t, d.process.Process.Kill())
	require.Error(d.t, d.process.Wait())
}

// runCLI returns the standard output and error.
func (d *device) runCLI(expectedExitCode int, arguments ...string) string {
	d.t.Helper()
	result := testcluster.RunCommand(d.t, d.newCommand(arguments...))
	require.Equal(d.t, expectedExitCode, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	return result.Stdout + result.Stderr
}

// runShell runs script in the root and returns its output.
func (d *device) runShell(script string) string {
	d.t.Helper()
	return d.runShellAt(d.root, script)
}

func (d *device) runShellAt(directory, script string) string {
	d.t.Helper()
	// Go changes the directory of a child while the parent thread is suspended, so the shell does that.
	command := exec.Command("sh", "-ec", `cd "$0"; `+script, directory)
	command.Env = append(os.Environ(), "HOME="+d.home)
	d.prepareCommand(command)
	output, err := command.CombinedOutput()
	require.NoError(d.t, err, "%s", output)
	return string(output)
}

func (d *device) getStatus() (report status.Report) {
	require.NoError(d.t, json.Unmarshal([]byte(d.runCLI(0, "status", "--json", d.root)), &report))
	return report
}

// waitUntilSynced returns once the server has all changes of the drive, and the drive all of the server.
func (d *device) waitUntilSynced() {
	d.t.Helper()
	testcluster.WaitUntil(d.t, "the drive is at the end of the journal", func() bool {
		_, _ = os.ReadDir(d.root) // It starts the engine, and fails until the server is reachable.
		var report status.Report
		require.NoError(d.t, json.Unmarshal([]byte(d.runCLI(0, "status", d.root, "--json", "--wait", "--timeout", testcluster.Timeout.String())), &report))
		return report.Cursor == d.getSeq()
	})
}

func (d *device) getSeq() api.Seq {
	namespace, err := d.GetNamespace(d.t.Context(), d.namespace)
	require.NoError(d.t, err)
	return namespace.Seq
}

func (d *device) getPath(path string) string { return filepath.Join(d.root, path) }

func (d *device) getBackingPath(path string) string {
	return filepath.Join(d.cacheDirectory, "tessera-drive", "namespaces", d.namespace.String(), path)
}

func (d *device) writeFile(path, content string) {
	d.t.Helper()
	require.NoError(d.t, os.MkdirAll(filepath.Dir(d.getPath(path)), 0o755))
	require.NoError(d.t, os.WriteFile(d.getPath(path), []byte(content), 0o644))
}

func (d *device) readFile(path string) string {
	d.t.Helper()
	content, err := os.ReadFile(d.getPath(path))
	require.NoError(d.t, err)
	return string(content)
}

func (d *device) openFile(path string, flags int) *os.File {
	d.t.Helper()
	file, err := os.OpenFile(d.getPath(path), flags, 0o644)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { file.Close() })
	return file
}

// saveRemoteFile commits content as the next revision of path, without a drive.
func (d *device) saveRemoteFile(path, content string) {
	d.t.Helper()
	current, _ := d.Stat(d.t.Context(), d.namespace, client.Query{Path: path}) // A new file has revision 0.
	_, err := d.WriteFile(d.t.Context(), d.namespace, path, current.Revision, []byte(content))
	require.NoError(d.t, err)
}

func (d *device) getRemotePath(path string) string { return d.namespace.String() + ":" + path }

// readRemoteFiles returns the content of each file on the server by path.
func (d *device) readRemoteFiles() map[string]string {
	files := map[string]string{}
	for entry, err := range d.List(d.t.Context(), d.namespace, client.Tree, client.Query{}) {
		if require.NoError(d.t, err); entry.Kind == api.KindFile {
			var content strings.Builder
			require.NoError(d.t, d.Download(d.t.Context(), d.namespace, entry, &content))
			files[entry.Path] = content.String()
		}
	}
	return files
}

func (d *device) listConflicts() []api.Conflict {
	conflicts, err := d.ListConflictsAndMarks(d.t.Context(), d.namespace)
	require.NoError(d.t, err)
	return conflicts
}

// measureCache returns the space that the cache directory uses.
func (d *device) measureCache() (byteCount int64) {
	require.NoError(d.t, filepath.WalkDir(d.cacheDirectory, func(path string, _ fs.DirEntry, err error) error {
		var stat unix.Stat_t
		if err == nil && unix.Lstat(path, &stat) == nil {
			byteCount += stat.Blocks * 512
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}))
	return byteCount
}

// link is a TCP proxy to a gateway that can be disconnected.
type link struct {
	url string

	mutex sync.Mutex
	// ctx ends when the link is disconnected.
	ctx    context.Context
	cancel context.CancelFunc
}

func startLink(t *testing.T, gatewayURL string) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	l := &link{url: "https://" + listener.Addr().String(), cancel: func() {}}
	l.setConnected(true)
	t.Cleanup(func() {
		l.setConnected(false)
		listener.Close()
	})
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go l.forwardConnection(connection, strings.TrimPrefix(gatewayURL, "https://"))
		}
	}()
	return l
}

func (l *link) setConnected(isConnected bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.cancel(); isConnected {
		l.ctx, l.cancel = context.WithCancel(context.Background())
	}
}

func (l *link) forwardConnection(connection net.Conn, address string) {
	defer connection.Close()
	l.mutex.Lock()
	ctx, cancel := context.WithCancel(l.ctx)
	l.mutex.Unlock()
	defer cancel()
	gateway, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer gateway.Close()
	go func() { _, _ = io.Copy(gateway, connection); cancel() }()
	go func() { _, _ = io.Copy(connection, gateway); cancel() }()
	<-ctx.Done()
}

// disconnect returns once the drive knows that it is offline.
func (d *device) disconnect() {
	d.link.setConnected(false)
	testcluster.WaitUntil(d.t, "the drive is offline", func() bool { return d.getStatus().State == status.Offline })
}

func generateText(seed, size int) string { return string(testcluster.GenerateContent(seed, size)) }

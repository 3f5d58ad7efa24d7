package backup_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/repository"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const repositoryPassword = "correct horse"

// backupHost runs commands with the key of one repository.
type backupHost struct {
	t           *testing.T
	location    string
	environment []string
}

func newBackupHost(t *testing.T, location string, variables map[string]string) *backupHost {
	host := &backupHost{t: t, location: location, environment: []string{"TESSERA_BACKUP_PASSWORD=" + repositoryPassword, "XDG_CONFIG_HOME=" + t.TempDir()}}
	for name, value := range variables {
		host.environment = append(host.environment, name+"="+value)
	}
	return host
}

// withCluster returns a host that also reaches a cluster with token.
func (h *backupHost) withCluster(manifest *localcluster.Manifest, token string) *backupHost {
	return &backupHost{h.t, h.location, slices.Concat(h.environment, manifest.BuildClientEnvironment(token))}
}

func (h *backupHost) newCommand(arguments ...string) *exec.Cmd {
	command := localcluster.NewChildCommand(h.t.Context(), testcluster.BuildCommand(h.t, "tessera"), arguments...)
	command.Env = append(os.Environ(), h.environment...)
	return command
}

func (h *backupHost) requireExitCode(expected int, arguments ...string) testcluster.CommandResult {
	h.t.Helper()
	result := testcluster.RunCommand(h.t, h.newCommand(arguments...))
	require.Equal(h.t, expected, result.ExitCode, result.Stderr)
	return result
}

func (h *backupHost) runBackup(flags ...string) (summary repository.Summary) {
	h.t.Helper()
	require.NoError(h.t, json.Unmarshal([]byte(h.requireExitCode(0, append([]string{"backup", "run", h.location, "--json"}, flags...)...).Stdout), &summary))
	return summary
}

// backgroundCommand is a running command whose output can be read.
type backgroundCommand struct {
	*exec.Cmd
	exited chan struct{}
	mutex  sync.Mutex
	output bytes.Buffer
}

func (c *backgroundCommand) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.Write(data)
}

func (c *backgroundCommand) getOutput() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.String()
}

func (c *backgroundCommand) stopWithSignal(signal os.Signal) {
	_ = c.Process.Signal(signal) // It may have exited.
	<-c.exited
}

func (h *backupHost) startCommand(arguments ...string) *backgroundCommand {
	command := &backgroundCommand{Cmd: h.newCommand(arguments...), exited: make(chan struct{})}
	command.Stdout, command.Stderr = command, command
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // "up" then waits for its nodes.
	require.NoError(h.t, command.Start())
	go func() {
		defer close(command.exited)
		_ = command.Wait() // The output holds the cause.
	}()
	h.t.Cleanup(func() {
		<-command.exited
		assert.NotContains(h.t, command.getOutput(), "DATA RACE")
	})
	return command
}

// waitUntil fails at once if the command exits without meeting condition.
func (c *backgroundCommand) waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testcluster.WaitUntil(t, description, func() bool {
		select {
		case <-c.exited:
			require.True(t, condition(), "the command exited before %s: %s", description, c.getOutput())
			return true
		default:
			return condition()
		}
	})
}

func (c *backgroundCommand) waitForOutput(t *testing.T, text string) {
	t.Helper()
	c.waitUntil(t, "it prints "+text, func() bool { return bytes.Contains([]byte(c.getOutput()), []byte(text)) })
}

// restoredCluster is the cluster of "up --restore".
type restoredCluster struct {
	*localcluster.Manifest
	t     *testing.T
	admin *client.Client
}

func (h *backupHost) getUpArguments(directory string, flags ...string) []string {
	return append([]string{"up", "--dir", directory, "--port", "0", "--restore", h.location,
		"--storage-nodes", "3", "--metadata-nodes", "3", "--gateways", "1", "--domains", "3"}, flags...)
}

func (h *backupHost) restoreLocally(directory string, flags ...string) *restoredCluster {
	h.t.Helper()
	h.startCommand(h.getUpArguments(directory, flags...)...).waitForOutput(h.t, "Press Ctrl-C")
	manifest, err := localcluster.LoadManifest(filepath.Join(directory, localcluster.ManifestFileName))
	require.NoError(h.t, err)
	return newRestoredCluster(h.t, manifest)
}

func newRestoredCluster(t *testing.T, manifest *localcluster.Manifest) *restoredCluster {
	restored := &restoredCluster{Manifest: manifest, t: t}
	restored.admin = restored.connect(manifest.AdminToken)
	return restored
}

func (c *restoredCluster) connect(token string) *client.Client {
	connected, err := c.NewClient(token)
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Close)
	return connected
}

func (c *restoredCluster) waitUntilUndamaged() {
	c.t.Helper()
	testcluster.WaitUntil(c.t, "fsck finds no damage, and the cluster is healthy", func() bool {
		report, fsckError := c.admin.RunFsck(c.t.Context(), api.FsckRequest{})
		status, statusError := c.admin.GetCluster(c.t.Context())
		return fsckError == nil && statusError == nil && !report.Damaged && status.Healthy
	})
}

// savedRevision is an acknowledged revision, whose content follows from its seed and size.
type savedRevision struct {
	path       string
	revision   api.Seq
	seed, size int
}

func (r savedRevision) getContent() []byte { return testcluster.GenerateContent(r.seed, r.size) }

func (f *fixture) saveRevision(path string, base api.Seq, seed, size int) (savedRevision, error) {
	saved := savedRevision{path: path, seed: seed, size: size}
	result, err := f.alice.WriteFile(f.t.Context(), f.namespace, path, base, saved.getContent())
	saved.revision = result.Revision
	return saved, err
}

func (f *fixture) requireRevision(path string, base api.Seq, seed, size int) savedRevision {
	f.t.Helper()
	saved, err := f.saveRevision(path, base, seed, size)
	require.NoError(f.t, err)
	return saved
}

func (f *fixture) requireReadable(reader *client.Client, revisions ...savedRevision) {
	f.t.Helper()
	for _, saved := range revisions {
		content, err := reader.ReadFile(f.t.Context(), f.namespace, saved.path, saved.revision)
		require.NoError(f.t, err, "%+v", saved)
		require.True(f.t, bytes.Equal(saved.getContent(), content), "%+v", saved)
	}
}

func requireExtracted(t *testing.T, directory string, revisions ...savedRevision) {
	t.Helper()
	for _, saved := range revisions {
		content, err := os.ReadFile(filepath.Join(directory, saved.path))
		require.NoError(t, err)
		require.True(t, bytes.Equal(saved.getContent(), content), "%+v", saved)
	}
}

func (c *restoredCluster) readSharedContent(link api.ShareLink) (status int, content []byte) {
	tlsConfig, err := client.LoadTLSConfig(c.CAFile)
	require.NoError(c.t, err)
	transport := &http.Transport{TLSClientConfig: tlsConfig}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get(fmt.Sprintf("%s/v1/shared/%s/content", c.Gateways[0], link.Token))
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, content
}

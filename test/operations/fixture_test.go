package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const (
	fileSize         = 2000
	initialFileCount = 100
)

// fixture is a cluster whose namespace holds the single-block files 0 to fileCount-1.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	namespace api.NamespaceID
	fileCount int
}

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Parallel()
	options.PartitionCount = 32
	f := &fixture{Cluster: testcluster.Start(t, options), t: t}
	f.namespace = f.CreateNamespace(f.Admin, "project")
	for range initialFileCount {
		require.NoError(t, f.saveNextFile())
	}
	f.WaitUntilHealthy()
	return f
}

func (f *fixture) saveNextFile() error {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	_, err := f.Admin.WriteFile(ctx, f.namespace, strconv.Itoa(f.fileCount), 0, testcluster.GenerateContent(f.fileCount, fileSize))
	if err == nil {
		f.fileCount++
	}
	return err
}

// runUnderLoad saves files while operation runs, and then verifies every file.
func (f *fixture) runUnderLoad(operation func()) {
	var writer errgroup.Group
	var isFinished atomic.Bool
	writer.Go(func() (err error) {
		for ; err == nil && !isFinished.Load(); time.Sleep(20 * time.Millisecond) {
			err = f.saveNextFile()
		}
		return err
	})
	operation()
	isFinished.Store(true)
	require.NoError(f.t, writer.Wait())
	f.verifyFiles()
}

func (f *fixture) verifyFiles() {
	f.t.Helper()
	for index := range f.fileCount {
		content, err := f.Admin.ReadFile(f.t.Context(), f.namespace, strconv.Itoa(index), 0)
		require.NoError(f.t, err, "file %d", index)
		require.True(f.t, bytes.Equal(testcluster.GenerateContent(index, fileSize), content), "file %d", index)
	}
}

// runCommand runs a CLI command as the administrator and returns its output.
func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	result := f.RunCLI(f.AdminToken, arguments...)
	require.Zero(f.t, result.ExitCode, "%v: %s", arguments, result.Stderr)
	return result.Stdout
}

func (f *fixture) requireRefusal(token string, exitCode int, message string, arguments ...string) {
	f.t.Helper()
	result := f.RunCLI(token, arguments...)
	require.Equal(f.t, exitCode, result.ExitCode, "%v: %s", arguments, result.Stderr)
	require.Contains(f.t, result.Stderr, message)
}

func runJSONCommand[Output any](f *fixture, arguments ...string) (output Output) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal([]byte(f.runCommand(append(arguments, "--json")...)), &output))
	return output
}

func (f *fixture) waitForCluster(description string, condition func(api.Cluster) bool) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, description, func() bool {
		cluster, err := f.Admin.GetCluster(f.t.Context())
		require.NoError(f.t, err)
		return condition(cluster)
	})
}

func (f *fixture) readMonitoringEndpoint(node *localcluster.Node, path string) (status int, body string) {
	f.t.Helper()
	response, err := http.Get("http://" + node.MonitoringAddress + path)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(content)
}

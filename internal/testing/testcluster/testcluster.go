// Package testcluster starts real multi-process clusters for tests.
package testcluster

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// Timeout bounds each wait. It only detects hangs, so it allows for the race detector on two busy cores.
const Timeout = 3 * time.Minute

// Cluster is a local cluster that ends with its test.
type Cluster struct {
	*localcluster.Cluster
	// Admin acts with the administrator's token.
	Admin      *client.Client
	Executable string

	t testing.TB
}

// Device is a client together with its credentials.
type Device struct {
	*client.Client
	ID, Token string
}

// Start starts a cluster with fault injection compiled in. Zero counts select a
// small cluster: 5 storage nodes, 3 metadata nodes, 1 gateway and 2 shards.
// A data race or panic in any node fails the test.
func Start(t testing.TB, options localcluster.Options) *Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildCommand(t, "tessera")
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	options.StorageNodeCount = cmp.Or(options.StorageNodeCount, 5)
	options.MetadataNodeCount = cmp.Or(options.MetadataNodeCount, 3)
	options.GatewayCount = cmp.Or(options.GatewayCount, 1)
	options.ShardCount = cmp.Or(options.ShardCount, 2)
	started, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	cluster := &Cluster{Cluster: started, Executable: options.Executable, t: t}
	t.Cleanup(cluster.killAndCheckLogs)
	cluster.Admin = cluster.Connect(cluster.AdminToken)
	return cluster
}

func (c *Cluster) killAndCheckLogs() {
	assert.NoError(c.t, c.Kill())
	for _, member := range c.Nodes {
		log, err := os.ReadFile(member.LogFile)
		assert.NoError(c.t, err)
		for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "panic serving", "fatal error: "} {
			if _, report, isFound := strings.Cut(string(log), marker); isFound {
				c.t.Errorf("node %s: %s%.6000s", member.ID, marker, report)
			}
		}
		if c.t.Failed() {
			c.t.Logf("log of %s:\n%s", member.ID, member.ReadLogTail(8))
		}
	}
}

// Connect returns a client with token. It uses all gateways unless some are given.
func (c *Cluster) Connect(token string, gateways ...string) *client.Client {
	c.t.Helper()
	connected, err := c.NewClient(token, gateways...)
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Close)
	return connected
}

// CreateDevice creates a device, and its user if necessary.
func (c *Cluster) CreateDevice(user, deviceName string) Device {
	c.t.Helper()
	if _, err := c.Admin.CreateUser(c.t.Context(), user); api.GetCode(err) != api.CodeAlreadyExists {
		require.NoError(c.t, err)
	}
	device, err := c.Admin.CreateDevice(c.t.Context(), user, deviceName)
	require.NoError(c.t, err)
	return Device{Client: c.Connect(device.Token), ID: device.ID, Token: device.Token}
}

// CreateNamespace creates a namespace of owner and adds editors to it.
func (c *Cluster) CreateNamespace(owner *client.Client, name string, editors ...string) api.NamespaceID {
	c.t.Helper()
	namespace, err := owner.CreateNamespace(c.t.Context(), name)
	require.NoError(c.t, err)
	for _, user := range editors {
		require.NoError(c.t, owner.SetMember(c.t.Context(), namespace.ID, user, api.RoleEditor))
	}
	return namespace.ID
}

// StartNodes starts stopped nodes together and waits until they are ready.
func (c *Cluster) StartNodes(nodes ...*localcluster.Node) {
	c.t.Helper()
	require.NoError(c.t, localcluster.ForEachNode(nodes, (*localcluster.Node).Start))
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	for _, member := range nodes {
		require.NoError(c.t, member.WaitUntilReady(ctx))
	}
}

// WaitUntilHealthy waits until the cluster reports itself healthy.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	WaitUntil(c.t, "the cluster is healthy", func() bool {
		status, err := c.Admin.GetCluster(c.t.Context())
		return err == nil && status.Healthy
	})
}

// NewCommand returns an unstarted CLI command that acts with token and is killed when the test ends.
func (c *Cluster) NewCommand(token string, arguments ...string) *exec.Cmd {
	command := localcluster.NewChildCommand(c.t.Context(), c.Executable, arguments...)
	command.Env = append(os.Environ(), c.BuildClientEnvironment(token)...)
	command.Env = append(command.Env, "XDG_CACHE_HOME="+filepath.Join(c.Directory, "cache"))
	return command
}

// CommandResult is the outcome of a finished command.
type CommandResult struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCLI runs a CLI command with token.
func (c *Cluster) RunCLI(token string, arguments ...string) CommandResult {
	c.t.Helper()
	return RunCommand(c.t, c.NewCommand(token, arguments...))
}

// RunCommand runs command to completion.
func RunCommand(t testing.TB, command *exec.Cmd) CommandResult {
	t.Helper()
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	command.Env = append(command.Environ(), "GORACE=atexit_sleep_ms=0")
	err := command.Run()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(t, err)
	}
	return CommandResult{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// WaitUntil polls condition on the caller's goroutine, and fails the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", Timeout, description)
		}
	}
}

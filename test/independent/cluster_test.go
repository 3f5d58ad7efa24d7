package independent

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/fault"
)

// cluster is the content of cluster.json.
type cluster struct {
	Gateways   []string
	CAFile     string `json:"ca_file"`
	AdminToken string `json:"admin_token"`
	Nodes      []*node

	admin        *device
	directory    string
	binary       string                  // The program that created the cluster, which the first sync client also uses.
	cache        *node                   // The office cache, or nil.
	observeReply func(request, response) // Copied to each new device.
}

type node struct {
	ID, Role, Domain, Site string
	MonitoringAddress      string `json:"monitoring_address"`
	Address                string
	PID                    int    // 0 while the node is stopped.
	DataDirectory          string `json:"data_directory"`
	Command                []string
}

func loadCluster(t *testing.T, path string) *cluster {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	c := &cluster{directory: filepath.Dir(path), binary: *binaryPath}
	require.NoError(t, json.Unmarshal(data, c))
	c.admin = c.newDevice(t, c.AdminToken)
	return c
}

// startProcess appends the output of command to logPath, and stops it when the test ends.
func startProcess(t *testing.T, logPath string, environment []string, command ...string) (pid int) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	defer logFile.Close()
	process := exec.Command(command[0], command[1:]...)
	process.Stdout, process.Stderr, process.Env = logFile, logFile, append(os.Environ(), environment...)
	require.NoError(t, process.Start())
	exited := make(chan struct{})
	go func() { _ = process.Wait(); close(exited) }()
	t.Cleanup(func() {
		_ = process.Process.Signal(syscall.SIGCONT)
		_ = process.Process.Signal(syscall.SIGTERM)
		<-exited
	})
	return process.Process.Pid
}

// startCluster runs the up command of binary. Its directory is kept if the test fails.
func startCluster(t *testing.T, binary string, arguments ...string) *cluster {
	directory, err := os.MkdirTemp("", "tessera-independent-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("data and logs are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	command := []string{binary, "up", "--dir", directory, "--port", "0", "--set", "gc.grace_period=0s", "--set", "gc.trash_period=0s"}
	startProcess(t, filepath.Join(directory, "up.log"), []string{backupPasswordEntry}, append(command, arguments...)...)
	path := filepath.Join(directory, "cluster.json")
	waitUntil(t, "cluster.json existed", func() bool { _, err := os.Stat(path); return err == nil })
	c := loadCluster(t, path)
	c.binary = binary
	return c
}

func signalNodes(t *testing.T, signal syscall.Signal, nodes []*node) {
	for _, target := range nodes {
		require.Positive(t, target.PID, target.ID)
		require.NoError(t, syscall.Kill(target.PID, signal), "node %s exited unexpectedly", target.ID)
	}
}

func stopNodes(t *testing.T, signal syscall.Signal, nodes []*node) {
	signalNodes(t, signal, nodes)
	for _, target := range nodes {
		waitUntil(t, target.ID+" exited", func() bool { return syscall.Kill(target.PID, 0) != nil })
		target.PID = 0
	}
}

func (c *cluster) startNodes(t *testing.T, nodes []*node) {
	for _, target := range nodes {
		environment := []string{fault.FileVariable + "=" + getFaultFile(target.DataDirectory)}
		target.PID = startProcess(t, filepath.Join(c.directory, target.ID+"-restarted.log"), environment, target.Command...)
	}
}

func (c *cluster) waitUntilHealthy(t *testing.T) {
	waitUntil(t, "the cluster was healthy", func() bool {
		return c.admin.sendOnce(newRequest("GET", "/v1/cluster", nil), requestTimeout).fields.Healthy
	})
}

func (c *cluster) waitUntilReady(t *testing.T, nodes []*node) {
	for _, target := range nodes {
		monitor := c.newDevice(t, "").bindToGateway("http://" + target.MonitoringAddress)
		waitUntil(t, target.ID+" was ready", func() bool { return monitor.sendOnce(newRequest("GET", "/readyz", nil), requestTimeout).status == 200 })
	}
}

// buildEnvironment returns the variables with which the CLI uses token and keeps its state in home.
func (c *cluster) buildEnvironment(home, token string, gateways []string) []string {
	// Clients that share a temporary directory find each other, and treat their directories as copies on one computer.
	temporaryDirectory := home
	if *isOneComputer {
		temporaryDirectory = os.TempDir()
	}
	return []string{"HOME=" + home, "XDG_CONFIG_HOME=" + home, "XDG_STATE_HOME=" + home, "TMPDIR=" + temporaryDirectory, backupPasswordEntry,
		"TESSERA_URL=" + strings.Join(gateways, ","), "TESSERA_TOKEN=" + token, "TESSERA_CA_FILE=" + c.CAFile}
}

// addHistory commits revisionCount revisions with tessera-bench, which must be beside tessera.
func (c *cluster) addHistory(t *testing.T, revisionCount int) {
	output, err := exec.Command(filepath.Join(filepath.Dir(*binaryPath), "tessera-bench"), "fill", "--writers", "8",
		"--cluster", filepath.Join(c.directory, "cluster.json"), "--revisions", strconv.Itoa(revisionCount)).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func (c *cluster) buildCommand(t *testing.T, caller *device, arguments []string) *exec.Cmd {
	command := exec.Command(*binaryPath, arguments...)
	command.Env = append(os.Environ(), c.buildEnvironment(t.TempDir(), caller.token, c.Gateways)...)
	return command
}

// runCLI runs the CLI with the token of caller, and logs its output if it fails.
func (c *cluster) runCLI(t *testing.T, caller *device, arguments ...string) error {
	output, err := c.buildCommand(t, caller, arguments).CombinedOutput()
	if err != nil {
		t.Logf("tessera %v: %v: %.1000s", arguments, err, output)
	}
	return err
}

// requireExitCode runs the CLI with the token of caller and returns its standard output.
func (c *cluster) requireExitCode(t *testing.T, expected int, caller *device, arguments ...string) []byte {
	t.Helper()
	command := c.buildCommand(t, caller, arguments)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.Equal(t, expected, command.ProcessState.ExitCode(), "tessera %v: %v\n%.2000s%s", arguments, err, output, &stderr)
	return output
}

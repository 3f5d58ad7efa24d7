package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

const (
	pollInterval = 25 * time.Millisecond
	stopTimeout  = 8 * time.Second
)

// Node is one server process. The methods of one Node must not be called concurrently.
type Node struct {
	ID                string    `json:"id"`
	Role              node.Role `json:"role"`
	Domain            string    `json:"domain"`
	Site              string    `json:"site,omitempty"`
	PID               int       `json:"pid"`
	DataDirectory     string    `json:"data_directory"`
	Command           []string  `json:"command"`
	Address           string    `json:"address"`
	MonitoringAddress string    `json:"monitoring_address"`
	HTTPAddress       string    `json:"http_address,omitempty"`
	LogFile           string    `json:"log_file"`
	// Environment is added to the environment of the process by Start.
	Environment []string `json:"-"`

	// process and exited are nil for a node that another program started.
	process *os.Process
	exited  chan struct{}
}

// GetFaultFile returns the path that SetConditions writes.
func (n *Node) GetFaultFile() string { return n.DataDirectory + ".faults.json" }

// SetConditions replaces the injected faults of a node built with the "faults" tag.
func (n *Node) SetConditions(conditions fault.Conditions) error {
	return atomicfile.WriteJSON(n.GetFaultFile(), conditions)
}

// Start runs Command without waiting for readiness.
func (n *Node) Start() error {
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := NewChildCommand(context.Background(), n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = slices.Concat(os.Environ(), []string{fault.FileVariable + "=" + n.GetFaultFile()}, n.Environment)
	if err := startServerProcess(command); err != nil {
		return fmt.Errorf("start node %s: %w", n.ID, err)
	}
	exited := make(chan struct{})
	n.PID, n.process, n.exited = command.Process.Pid, command.Process, exited
	go func() {
		defer close(exited)
		_ = command.Wait() // The log file holds the cause.
	}()
	return nil
}

// NewChildCommand returns a command whose process, on Linux, cannot outlive this one.
func NewChildCommand(ctx context.Context, executable string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, executable, arguments...)
	command.SysProcAttr = newChildAttributes()
	return command
}

// IsRunning reports whether the process exists, paused or not.
func (n *Node) IsRunning() bool {
	if n.exited == nil {
		conn, err := net.DialTimeout("tcp", n.MonitoringAddress, time.Second)
		return err == nil && conn.Close() == nil
	}
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

// Exited returns a channel that is closed when the process of the last Start ends.
func (n *Node) Exited() <-chan struct{} { return n.exited }

func (n *Node) sendSignal(signal os.Signal) (err error) {
	if !n.IsRunning() {
		return nil
	}
	process := n.process
	if process == nil {
		if n.PID <= 0 {
			return fmt.Errorf("node %s has no process on this machine", n.ID)
		}
		if process, err = os.FindProcess(n.PID); err != nil {
			return err
		}
	}
	if err := process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// waitForExit reports whether the process ended within timeout.
func (n *Node) waitForExit(timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); n.IsRunning() && time.Now().Before(deadline); {
		select {
		case <-n.exited:
		case <-time.After(pollInterval):
		}
	}
	return !n.IsRunning()
}

// Kill sends SIGKILL and waits for the process to end.
func (n *Node) Kill() error {
	if err := n.sendSignal(os.Kill); err != nil || n.waitForExit(time.Minute) {
		return err
	}
	return fmt.Errorf("node %s is still running a minute after SIGKILL", n.ID)
}

// Stop requests a graceful shutdown, and kills the process if that takes too long.
func (n *Node) Stop() error {
	if errors.Join(n.sendSignal(os.Interrupt), n.Resume()) == nil && n.waitForExit(stopTimeout) {
		return nil
	}
	return n.Kill()
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.sendSignal(pauseSignal) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.sendSignal(resumeSignal) }

// Wipe kills the process and deletes its data directory.
func (n *Node) Wipe() error {
	if err := n.Kill(); err != nil {
		return err
	}
	return os.RemoveAll(n.DataDirectory)
}

// ReadLogTail returns the last lineCount lines of the node's log.
func (n *Node) ReadLogTail(lineCount int) string {
	data, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := slices.Collect(bytes.Lines(bytes.TrimSpace(data)))
	return string(slices.Concat(lines[max(0, len(lines)-lineCount):]...))
}

// WaitUntilReady polls the readiness endpoint. It fails at once if the process ends.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.MonitoringAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	for {
		if response, err := http.DefaultClient.Do(request); err == nil {
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-n.exited:
			return fmt.Errorf("node %s exited: %s (log: %s)", n.ID, n.ReadLogTail(1), n.LogFile)
		case <-ctx.Done():
			return fmt.Errorf("node %s is not ready: %w (log: %s)", n.ID, context.Cause(ctx), n.LogFile)
		case <-time.After(4 * pollInterval):
		}
	}
}

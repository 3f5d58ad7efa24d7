package autostart

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

func getAgentPath() (string, error) {
	home, err := os.UserHomeDir()
	return filepath.Join(home, "Library", "LaunchAgents", launchdLabel+".plist"), err
}

func getDomain() string { return fmt.Sprint("gui/", os.Getuid()) }

// Register makes the service start at each login, and returns where that is recorded.
func (e Entry) Register() (location string, err error) {
	agentPath, err := getAgentPath()
	if err == nil {
		err = atomicfile.CreateDirectory(filepath.Dir(agentPath), 0o700)
	}
	if err != nil {
		return "", err
	}
	return agentPath, atomicfile.WriteBytes(agentPath, 0o600, []byte(e.FormatLaunchdAgent()))
}

// Start starts the registered service. Unregister must have ended any earlier one.
func (Entry) Start(ctx context.Context) error {
	agentPath, err := getAgentPath()
	if err != nil {
		return err
	}
	return RunCommand(ctx, "launchctl", "bootstrap", getDomain(), agentPath)
}

// Unregister succeeds if the service is not registered. The caller then stops any process that still runs.
func Unregister(ctx context.Context) error {
	agentPath, err := getAgentPath()
	if _, statError := os.Lstat(agentPath); err != nil || errors.Is(statError, fs.ErrNotExist) {
		return err
	}
	_ = RunCommand(ctx, "launchctl", "bootout", getDomain()+"/"+launchdLabel) // It fails if the agent is not loaded.
	return os.Remove(agentPath)
}

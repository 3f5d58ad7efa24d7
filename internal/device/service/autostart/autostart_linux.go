package autostart

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const unitName = "tessera.service"

func getUnitPaths() (unitPath, linkPath string, err error) {
	directory, err := os.UserConfigDir()
	directory = filepath.Join(directory, "systemd", "user")
	return filepath.Join(directory, unitName), filepath.Join(directory, "default.target.wants", unitName), err
}

// Register makes the service start at each login, and returns where that is recorded. It does not need a running systemd.
func (e Entry) Register() (location string, err error) {
	unitPath, linkPath, err := getUnitPaths()
	if err != nil {
		return "", err
	}
	if err := atomicfile.CreateDirectory(filepath.Dir(linkPath), 0o700); err != nil {
		return "", err
	}
	if err := atomicfile.WriteBytes(unitPath, 0o600, []byte(e.FormatSystemdUnit())); err != nil {
		return "", err
	}
	if err := os.Symlink(filepath.Join("..", unitName), linkPath); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return unitPath, atomicfile.SyncDirectory(filepath.Dir(linkPath))
}

// Start starts or restarts the registered service.
func (Entry) Start(ctx context.Context) error {
	if err := RunCommand(ctx, "systemctl", "--user", "daemon-reload"); err != nil {
		return err
	}
	return RunCommand(ctx, "systemctl", "--user", "restart", unitName)
}

// Unregister succeeds if the service is not registered. The caller then stops any process that still runs.
func Unregister(ctx context.Context) error {
	unitPath, linkPath, err := getUnitPaths()
	if _, statError := os.Lstat(unitPath); err != nil || errors.Is(statError, fs.ErrNotExist) {
		return err
	}
	// These two fail without a running systemd, which then cannot restart the service either.
	_ = RunCommand(ctx, "systemctl", "--user", "stop", unitName)
	err = errors.Join(os.RemoveAll(linkPath), os.Remove(unitPath))
	_ = RunCommand(ctx, "systemctl", "--user", "daemon-reload")
	return err
}

package main

import (
	"context"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/service"
	"github.com/tessera-drive/tessera/internal/device/service/autostart"
)

const (
	serviceRestartDelay = 2 * time.Second
	maxServiceLogBytes  = 16 << 20
)

func init() {
	serviceCommand.AddCommand(&cobra.Command{
		Use: "supervise", Short: "Run the service without a window, and restart it after a crash", Hidden: true, Args: cobra.NoArgs,
		RunE: withServiceHome(func(command *cobra.Command, home service.Home, _ []string) error {
			autostart.CloseConsole()
			return superviseService(command.Context(), home)
		}),
	})
}

// superviseService returns once the service is uninstalled, or when another process runs it.
func superviseService(ctx context.Context, home service.Home) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	for autostart.IsRegistered() {
		if overview, err := home.Send(ctx, service.Reload); err != nil || overview.IsRunning {
			return err
		}
		_ = runLoggedService(executable, home.GetLogPath()) // The log has the reason. A killed process can have any exit status.
		if wait.Sleep(ctx, serviceRestartDelay) != nil {
			break
		}
	}
	return nil
}

func runLoggedService(executable, logPath string) error {
	if info, err := os.Stat(logPath); err == nil && info.Size() > maxServiceLogBytes {
		_ = os.Rename(logPath, logPath+".old") // Otherwise it keeps growing.
	}
	command := exec.Command(executable, "service", "run")
	autostart.HideConsole(command)
	if log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil { // A full disk must not stop the service.
		defer log.Close()
		command.Stderr = log
	}
	return command.Run()
}

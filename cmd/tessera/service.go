package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/base/terminal"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/service"
	"github.com/tessera-drive/tessera/internal/device/service/autostart"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// serviceTimeout bounds the wait for a service that starts or stops.
const serviceTimeout = time.Minute

var serviceCommand = newParentCommand("service", "Sync directories and serve the drive in the background, from login on", groupSync)

func init() {
	var limits bandwidthFlags
	install := &cobra.Command{
		Use: "install", Short: "Start the background service now and at each login", Args: cobra.NoArgs,
		RunE: withServiceHome(func(command *cobra.Command, home service.Home, _ []string) error {
			err := home.UpdateConfig(command.Context(), func(config *service.Config) error { return limits.updateServiceLimits(command.Flags(), config) })
			if err != nil {
				return err
			}
			return installService(command.Context(), home)
		}),
	}
	limits.addFlags(install.Flags())
	serviceCommand.AddCommand(install, &cobra.Command{
		Use: "uninstall", Short: "Stop the background service and its start at login; its files and its list of directories stay", Args: cobra.NoArgs,
		RunE: withServiceHome(func(command *cobra.Command, home service.Home, _ []string) error {
			if err := uninstallService(command.Context(), home); err != nil {
				return err
			}
			return printResult(serviceResult{}, "The background service is stopped, and no longer starts at login.")
		}),
	}, &cobra.Command{
		Use: "run", Short: "Run the background service in this process, until it is interrupted", Args: cobra.NoArgs, RunE: withServiceHome(runService),
	}, &cobra.Command{
		Use: "remove DIRECTORY", Short: "Stop syncing a directory, or unmount the drive; no file is deleted", Args: cobra.ExactArgs(1), RunE: withServiceHome(removeFromService),
	})
	rootCommand.AddCommand(serviceCommand)
}

// serviceResult is the output of the commands that change the service.
type serviceResult struct {
	IsRunning bool `json:"service_running"`
	// Location is that of the entry that starts the service.
	Location string   `json:"location,omitempty"`
	Added    []string `json:"added,omitempty"`
	Removed  string   `json:"removed,omitempty"`
}

func withServiceHome(run func(command *cobra.Command, home service.Home, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		home, err := service.FindHome()
		if err != nil {
			return err
		}
		return run(command, home, arguments)
	}
}

func sendServiceRequest(ctx context.Context, home service.Home, request ipc.Request) (service.Overview, error) {
	ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	return home.Send(ctx, request)
}

// notifyOnHangup makes a closed terminal a clean stop, except under nohup.
func notifyOnHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

func runService(command *cobra.Command, home service.Home, _ []string) error {
	ctx, stop := notifyOnHangup(command.Context())
	defer stop()
	go syncer.LimitMemory(ctx)
	return service.Run(ctx, home, service.Dependencies{Logger: slog.Default(), LoadLogin: loadLogin, NewClient: newSyncClient})
}

func uninstallService(ctx context.Context, home service.Home) error {
	ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	if err := autostart.Unregister(ctx); err != nil {
		return err
	}
	return home.Stop(ctx)
}

// installService replaces any earlier entry and process, which may be of another release.
func installService(ctx context.Context, home service.Home) error {
	entry, err := autostart.NewEntry(home.GetLogPath())
	if err == nil {
		err = uninstallService(ctx, home)
	}
	if err != nil {
		return err
	}
	location, err := entry.Register()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	var overview service.Overview
	for err = entry.Start(ctx); err == nil && !overview.IsRunning; {
		if err = wait.Sleep(ctx, waitInterval); err == nil {
			overview, err = home.Send(ctx, ipc.GetStatus)
		}
	}
	if err != nil {
		return fmt.Errorf("the service is registered in %s, but has not started; \"tessera service run\" runs it in this terminal: %w", location, err)
	}
	if overview.Error != "" {
		fmt.Fprintln(os.Stderr, "The service is waiting:", terminal.Escape(overview.Error))
	}
	return printResult(serviceResult{IsRunning: true, Location: location}, "The background service is running, and starts at each login (%s).", location)
}

// listEquivalentPaths returns the absolute form of path, and then the resolved forms that can be found.
// Its last component may be the mount of a service that has crashed, which cannot be resolved.
func listEquivalentPaths(path string) []string {
	absolutePath, _ := filepath.Abs(path)
	resolvedPath, _ := syncer.ResolvePath(path)
	parentPath, _ := syncer.ResolvePath(filepath.Dir(absolutePath))
	return []string{absolutePath, resolvedPath, filepath.Join(parentPath, filepath.Base(absolutePath))}
}

func removeFromService(command *cobra.Command, home service.Home, arguments []string) error {
	if arguments[0] == "" {
		return newUsageError("DIRECTORY must not be empty")
	}
	paths := listEquivalentPaths(arguments[0])
	givenPath, mountpoint := paths[0], ""
	err := home.UpdateConfig(command.Context(), func(config *service.Config) error {
		if index := config.FindDirectory(paths...); index >= 0 {
			config.Directories = slices.Delete(config.Directories, index, index+1)
		} else if config.Drive.Mountpoint != "" && slices.Contains(paths, config.Drive.Mountpoint) {
			if err := drive.RecordRemoval(drive.Config(config.Drive)); err != nil {
				slog.Warn("a later drive cannot tell whether this cache directory has unsent changes", "error", err)
			}
			mountpoint, config.Drive = config.Drive.Mountpoint, service.Drive{}
		} else {
			return fmt.Errorf("the background service has no directory or drive at %s; \"tessera status\" lists them", givenPath)
		}
		return nil
	})
	if err != nil {
		return err
	}
	overview, err := sendServiceRequest(command.Context(), home, service.Reload)
	if err == nil && mountpoint != "" && !ipc.IsListening(mountpoint) {
		err = drive.RemoveStaleMount(mountpoint)
	}
	if err != nil {
		return err
	}
	return printResult(serviceResult{IsRunning: overview.IsRunning, Removed: givenPath},
		"%s is no longer synced. No file was deleted, and any unsent change is sent if you add it again.", givenPath)
}

// addToService stores the result of update, which returns the paths that it adds. It returns once a running service has started them or failed to.
func addToService(ctx context.Context, login syncer.Login, update func(*service.Config) ([]string, error)) error {
	home, err := service.FindHome()
	if err != nil {
		return err
	}
	// Home namespaces of two clusters can have the same ID, so another login could sync the directory with the wrong one.
	overview, err := sendServiceRequest(ctx, home, service.UpdateLogin)
	if err != nil {
		return err
	} else if overview.IsRunning && overview.TokenDigest != service.DigestToken(login.Config.Token) {
		return fmt.Errorf("the background service does not use the login of this command; unset TESSERA_URL and TESSERA_TOKEN, "+
			"or run \"tessera service install\" to restart it with the saved login\n%s", overview.Error)
	}
	var paths []string
	err = home.UpdateConfig(ctx, func(config *service.Config) (err error) {
		paths, err = update(config)
		return err
	})
	if err != nil {
		return err
	}
	if overview, err = sendServiceRequest(ctx, home, service.Reload); err != nil {
		return err
	}
	result := serviceResult{IsRunning: overview.IsRunning, Added: paths}
	if !overview.IsRunning {
		return printResult(result, "Added %s to the background service, which is not running; start it with \"tessera service install\".", strings.Join(paths, ", "))
	}
	if err := awaitServicePaths(ctx, home, paths); err != nil {
		return err
	}
	return printResult(result, "Added %s to the background service.", strings.Join(paths, ", "))
}

// awaitServicePaths waits until each of paths answers requests, so that "tessera status PATH" can follow.
func awaitServicePaths(ctx context.Context, home service.Home, paths []string) error {
	ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	for _, path := range paths {
		for !ipc.IsListening(path) {
			overview, err := home.Send(ctx, ipc.GetStatus)
			index := slices.IndexFunc(overview.Reports, func(report status.Report) bool { return report.Directory == path })
			if err == nil && index >= 0 && overview.Reports[index].State == status.Paused {
				err = errors.New(overview.Reports[index].Reason)
			}
			if err = cmp.Or(err, wait.Sleep(ctx, waitInterval)); err != nil {
				return fmt.Errorf("%s is added, and the service keeps trying to start it: %w", path, err)
			}
		}
	}
	return nil
}

// addToService serves "sync --background". Repeating it replaces the options of a directory.
func (f *syncFlags) addToService(command *cobra.Command) error {
	return addToService(command.Context(), f.config.Login, func(config *service.Config) (paths []string, err error) {
		isServed := map[string]bool{}
		for _, directory := range f.config.Directories {
			entry := service.NewDirectory(directory, f.config)
			if index := config.FindDirectory(entry.Path, entry.GivenPath); index >= 0 {
				stored, err := syncer.ReadOwnBinding(entry.Path)
				isServed[entry.Path] = err == nil && stored.Namespace == entry.Namespace
				config.Directories = slices.Delete(config.Directories, index, index+1)
			}
			config.Directories, paths = append(config.Directories, entry), append(paths, entry.Path)
		}
		err = cmp.Or(f.updateServiceLimits(command.Flags(), config), config.Validate())
		for _, directory := range f.config.Directories {
			if err == nil && isServed[directory.Path] {
				err = syncer.ChangeSelection(directory.Path, directory.Selection)
			} else if err == nil {
				err = syncer.Bind(directory)
			}
		}
		return paths, err
	})
}

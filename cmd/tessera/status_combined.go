package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/service"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// combinedStatus covers the entries of the background service and the user's foreground processes.
type combinedStatus struct {
	State            status.State    `json:"state"`
	Reason           string          `json:"reason,omitempty"`
	IsServiceRunning bool            `json:"service_running"`
	Directories      []status.Report `json:"directories"`
}

// isInSyncedDirectory is also true after an error, which the status of the working directory then reports.
func isInSyncedDirectory() bool {
	if _, isOnDrive := drive.FindLocation("."); isOnDrive {
		return true
	}
	if _, isOnDrive := drive.FindLocation("."); isOnDrive {
		return true
	}
	root, err := syncer.FindRoot(".")
	if err == nil {
		_, err = syncer.ReadBinding(root)
	}
	return !errors.Is(err, syncer.ErrNotSynced) || ipc.IsListening(root)
}

func showCombinedStatus(ctx context.Context, isWaiting bool) error {
	home, err := service.FindHome()
	if err != nil {
		return err
	}
	overview, err := sendServiceRequest(ctx, home, ipc.GetStatus)
	if err != nil {
		return err
	}
	paths, err := listStatusPaths(home, overview)
	if err != nil {
		return err
	} else if len(paths) == 0 && !overview.IsRunning {
		return errors.New("this is not a synced directory, and nothing else is synced; give a PATH, or start with \"tessera sync\" or \"tessera mount\"")
	}
	reports, failures := make([]status.Report, len(paths)), make([]error, len(paths))
	var requests sync.WaitGroup
	for index, path := range paths {
		requests.Go(func() { reports[index], failures[index] = getEntryStatus(ctx, home, path, isWaiting) })
	}
	requests.Wait()
	merged := status.Merge(reports)
	if overview.Error != "" {
		if merged.State, merged.Reason = status.Paused, overview.Error; isWaiting {
			failures = append(failures, errors.New(overview.Error))
		}
	}
	combined := combinedStatus{merged.State, merged.Reason, overview.IsRunning, reports}
	return errors.Join(printReport(combined, combined.writeText), errors.Join(failures...))
}

func listStatusPaths(home service.Home, overview service.Overview) ([]string, error) {
	paths := syncer.ListRunningPaths()
	for _, report := range overview.Reports {
		paths = append(paths, report.Directory)
	}
	if len(overview.Reports) == 0 {
		config, err := home.ReadConfig()
		if err != nil {
			return nil, err
		}
		for _, entry := range config.Directories {
			paths = append(paths, entry.Path)
		}
		if config.Drive.Mountpoint != "" {
			paths = append(paths, config.Drive.Mountpoint)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(paths))), nil
}

// getEntryStatus reports a directory whose status cannot be read as paused. It returns an error only with isWaiting.
func getEntryStatus(ctx context.Context, home service.Home, path string, isWaiting bool) (report status.Report, err error) {
	// The service knows the state of an entry that has no socket yet.
	for !ipc.IsListening(path) {
		overview, _ := sendServiceRequest(ctx, home, ipc.GetStatus) // Without an answer, the directory is read.
		index := slices.IndexFunc(overview.Reports, func(report status.Report) bool { return report.Directory == path })
		if index < 0 {
			break
		}
		if report = overview.Reports[index]; !isWaiting {
			return report, nil
		} else if report.State == status.Paused || wait.Sleep(ctx, waitInterval) != nil {
			return report, newUnacknowledgedError(report)
		}
	}
	if report, err = getSyncStatus(ctx, path, isWaiting); report.Directory != path {
		if config, _ := home.ReadConfig(); config.Drive.Mountpoint == path {
			err = fmt.Errorf("the drive at %s is not mounted, and any unsent changes wait in its cache directory", path)
		}
		err = cmp.Or(err, syncer.ErrNotSynced)
		report = status.Report{Directory: path, State: status.Paused, Reason: err.Error()}
	}
	if !isWaiting {
		return report, nil
	}
	return report, err
}

func (c combinedStatus) writeText(output io.Writer) {
	writeRow(output, "All directories: "+describeSyncState(status.Report{State: c.State, Reason: c.Reason}))
	if !c.IsServiceRunning {
		writeRow(output, "The background service is not running; \"tessera service install\" starts it.")
	}
	for _, report := range c.Directories {
		writeRow(output)
		writeSyncStatus(output, report)
	}
}

package drive

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

// replyTimeout is below the timeout of package ipc.
const replyTimeout = 20 * time.Second

// handleRequest is the counterpart of Location.SendRequest.
func (d *drive) handleRequest(ctx context.Context, request ipc.Request) status.Report {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	command, argument := request.SplitPath()
	name, path := Location{Path: argument}.SplitPath()
	isPinRequest := command == Pin || command == Unpin
	if !isPinRequest && !slices.Contains([]ipc.Request{ipc.GetStatus, ipc.FinishVerification, ipc.ConfirmDeletions, ipc.RestoreDeletions}, command) {
		return newRefusal(fmt.Errorf("a drive does not support the request %q", command))
	}
	if d.filesystem.FlushMappings(); command == ipc.FinishVerification { // A name may have passed to another namespace since the last poll.
		d.catalog.awaitRefresh(ctx)
	}
	var report status.Report
	switch target := d.catalog.getNamespaces()[name]; {
	case name == "" && isPinRequest:
		return newRefusal(fmt.Errorf("%s is the whole drive, expected a namespace, or a directory or file in one", d.mountpoint))
	case name == "":
		report = d.getStatus(ctx, command)
	case target == nil:
		return newRefusal(fmt.Errorf("the drive at %s has no namespace %q", d.mountpoint, name))
	case isPinRequest:
		if err := target.setPinned(ctx, path, command == Pin); err != nil {
			return newRefusal(fmt.Errorf("%s %s: %w", command, filepath.Join(d.mountpoint, argument), err))
		}
		report = target.sendRequest(ctx, ipc.GetStatus)
	default:
		report = target.sendRequest(ctx, command)
	}
	if report.Directory = filepath.Join(d.mountpoint, name); d.filesystem.FlushInvalidations(ctx) != nil && report.State == status.Synced {
		report.State = status.Pending
	}
	return report
}

// getStatus passes request to all namespaces, and merges their reports.
func (d *drive) getStatus(ctx context.Context, request ipc.Request) status.Report {
	namespaces := d.catalog.getNamespaces()
	reports := make([]status.Report, len(namespaces))
	var requests sync.WaitGroup
	for index, name := range slices.Sorted(maps.Keys(namespaces)) {
		requests.Go(func() {
			if request == ipc.GetStatus || request == ipc.FinishVerification || namespaces[name].handle.IsOpen() { // A closed engine holds no changes.
				reports[index] = namespaces[name].sendRequest(ctx, request)
			} else {
				reports[index] = namespaces[name].handle.GetLastReport()
			}
			reports[index].Directory = name
		})
	}
	requests.Wait()
	report := status.Merge(reports)
	if err := d.catalog.memberships.GetError(); err != nil && report.State == status.Synced {
		report.State, report.Reason = status.Offline, err.Error()
	}
	return report
}

func (n *namespace) sendRequest(ctx context.Context, request ipc.Request) status.Report {
	if target := n.FindLinkTarget(ctx); target != "" {
		return getLinkedStatus(ctx, filepath.Join(n.drive.stateDirectory, linksName, n.id.String()), target, request)
	} else if n.volume.FlushScans(); request != ipc.GetStatus {
		return n.handle.SendRequest(request)
	}
	report := n.handle.GetStatus(ctx)
	if n.isLost.Load() {
		report.State, report.Reason = status.Blocked, fmt.Sprintf("the cluster was restored from a backup in which you do not have this project, so this drive may have the only copy "+
			"of its files; copy them to another project, then stop the drive and delete %s", n.directory)
	}
	return report
}

func (n *namespace) setPinned(ctx context.Context, path string, isPinned bool) error {
	n.volume.FlushScans()
	return n.handle.Call(ctx, func(running *engine.Engine) error { return running.SetPinned(path, isPinned) })
}

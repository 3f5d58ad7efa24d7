package drive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// A project that this user syncs whole, and has never opened on the drive, is a symlink to that directory, so that the computer has one copy.
// The link outlasts a stop of that client, a selection and the absence of the directory: a path that alternated between two engines would hide stale saves from both. See journal/second-copies.md.

const (
	linksName = "links"
	// linkTimeout bounds the wait for the volume of a synced directory, and for the name of the user.
	linkTimeout = 3 * time.Second
)

// linkTable finds the synced directories, and stores each as a symlink named after its namespace.
type linkTable struct {
	drive      *drive
	refreshes  singleflight.Group
	targets    atomic.Pointer[map[api.NamespaceID]string]
	updateTime atomic.Int64
	user       string
}

// findTarget returns "" unless the namespace id is a symlink.
func (t *linkTable) findTarget(ctx context.Context, id api.NamespaceID) string {
	if _, err := os.Lstat(t.drive.getBackingDirectory(id)); !errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	if time.Since(time.Unix(0, t.updateTime.Load())) >= minRefreshInterval {
		select {
		case <-t.refreshes.DoChan("", func() (any, error) { t.updateTargets(); return nil, nil }):
		case <-time.After(linkTimeout):
		case <-ctx.Done():
		}
		t.updateTime.Store(time.Now().UnixNano())
	}
	return t.getLastTarget(id)
}

// expireTargets makes the next lookup wait for an update, which gives the synced directories their new former directories.
func (t *linkTable) expireTargets() { t.updateTime.Store(0) }

func (t *linkTable) getLastTarget(id api.NamespaceID) string {
	if targets := t.targets.Load(); targets != nil {
		return (*targets)[id]
	}
	return ""
}

// readWholeNamespace returns the namespace of the synced directory at path, and whether that has all of it.
func readWholeNamespace(path string) (id api.NamespaceID, isWhole bool) {
	binding, err := syncer.ReadBinding(path)
	return binding.Namespace, err == nil && binding.RootID == 0 && len(binding.ExcludedPaths)+len(binding.OnlyPaths) == 0
}

func (t *linkTable) updateTargets() {
	targets, directory := map[api.NamespaceID]string{}, filepath.Join(t.drive.stateDirectory, linksName)
	defer t.targets.Store(&targets)
	entries, _ := os.ReadDir(directory) // It is usually absent.
	for _, entry := range entries {
		linkPath := filepath.Join(directory, entry.Name())
		target, err := os.Readlink(linkPath)
		id, parseErr := api.ParseNamespaceID(entry.Name())
		// A directory that is absent or partly selected may still have unsent saves, and knows what applications have loaded.
		if binding, bindingErr := syncer.ReadBinding(target); err == nil && parseErr == nil && (bindingErr != nil || binding.Namespace == id && binding.RootID == 0) {
			targets[id] = target
		} else {
			_ = os.Remove(linkPath) // The next update ignores it too.
		}
	}
	for path, user := range syncer.ListRunningCopies(t.drive.catalog.getHistoryID()) {
		id, isWhole := readWholeNamespace(path)
		if _, err := os.Lstat(t.drive.getBackingDirectory(id)); !isWhole || targets[id] != "" || err == nil || !t.isOwnUser(user) {
			continue
		}
		targets[id] = path
		if err := errors.Join(os.MkdirAll(directory, 0o700), os.Symlink(path, filepath.Join(directory, id.String()))); err != nil {
			t.drive.logger.Warn("the project is a symlink only while its directory is synced", "directory", path, "error", err)
		}
	}
	for id, target := range targets {
		if err := syncer.StoreFormerDirectories(target, t.drive.listFormerDirectories(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			t.drive.logger.Warn("cannot tell a synced directory which projects have had its name", "directory", target, "error", err)
		}
	}
}

// isOwnUser belongs to the running update.
func (t *linkTable) isOwnUser(user string) bool {
	if t.user == "" {
		ctx, cancel := context.WithTimeout(t.drive.catalog.ctx, linkTimeout)
		defer cancel()
		identity, _ := t.drive.manager.GetClient().GetIdentity(ctx) // No project can be opened for the first time without the server either.
		t.user = identity.User
	}
	return user != "" && user == t.user
}

// getLinkedStatus returns the status of the synced directory at target, as that of a project of the drive.
func getLinkedStatus(ctx context.Context, linkPath, target string, request ipc.Request) status.Report {
	err := ipc.ErrNotRunning
	var report status.Report
	if request != ipc.GetStatus {
		report, err = ipc.Send(target, request)
	} else if ipc.IsListening(target) {
		report, err = syncer.GetStatus(ctx, target)
	}
	if err != nil {
		return status.Report{IsRunning: true, State: status.Paused, Reason: fmt.Sprintf("is a symlink to the synced directory %s: %v; to end that, close its files, stop the drive and delete %s", target, err, linkPath)}
	}
	return report
}

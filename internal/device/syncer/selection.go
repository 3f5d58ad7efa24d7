package syncer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/localdb"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
)

// selectPrefix starts an ipc.Request that continues with the JSON form of a Selection.
const selectPrefix = "select "

// Selection is the part of a synced directory that this device syncs. The paths are relative to the directory.
type Selection struct {
	ExcludedPaths []string `json:"excluded_paths,omitempty"`
	// OnlyPaths, if there are any, are all that is synced.
	OnlyPaths []string `json:"only_paths,omitempty"`
}

func (s Selection) equalPaths(other Selection) bool {
	return slices.Equal(s.ExcludedPaths, other.ExcludedPaths) && slices.Equal(s.OnlyPaths, other.OnlyPaths)
}

// ChangeSelection applies selection to the state of directory, a result of FindRoot, and stores it. A running client does that itself.
func ChangeSelection(directory string, selection Selection) error {
	encoded, err := json.Marshal(selection)
	if err != nil {
		return err
	}
	report, err := ipc.Send(directory, ipc.Request(selectPrefix+string(encoded)))
	if errors.Is(err, ipc.ErrNotRunning) {
		return storeSelection(directory, selection)
	}
	if err == nil && !selection.equalPaths(Selection{report.ExcludedPaths, report.OnlyPaths}) {
		err = fmt.Errorf("the client of %s is %s and has not yet applied the selection; check \"tessera status\"", directory, report.State)
	}
	return err
}

func storeSelection(directory string, selection Selection) error {
	lock := flock.New(getStatePath(directory, processLockName))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("%s is in use by a tessera sync that does not answer", directory)
	}
	stopped := Directory{Path: directory}
	var err error
	if stopped.Binding, err = ReadBinding(directory); err == nil {
		stopped.Selection, err = applyStoppedSelection(stopped, selection)
	}
	if err == nil {
		err = writeBinding(stopped)
	}
	return errors.Join(err, lock.Close())
}

// applyStoppedSelection is engine.SetSelection for a directory whose process lock the caller holds. The caller stores the result.
func applyStoppedSelection(directory Directory, selection Selection) (applied Selection, err error) {
	if err := writeBinding(directory); err != nil { // It raises the format version before the state is written.
		return applied, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusLockTimeout)
	defer cancel()
	config := engine.Config{Options: engine.NewDefaultOptions(), Logger: slog.Default(), StartJob: func(job func()) { job() }}
	config.KeepsLocalNames = true // The last run may have had --once.
	stateFS := &localdb.FailStopFS{FS: vfs.Default}
	opened, err := workspaceOpener{directory: directory, stateFS: stateFS, config: config, inbox: inbox.New()}.openWorkspace(ctx)
	if errors.Is(err, statedb.ErrCorrupt) && stateFS.GetFailure() == nil {
		return selection, nil // The next session rebuilds the state, which deletes nothing.
	} else if err != nil {
		return applied, cmp.Or(stateFS.GetFailure(), err)
	}
	if err = opened.engine.SetSelection(selection.ExcludedPaths, selection.OnlyPaths); err == nil {
		err = opened.engine.Stop()
	}
	applied.ExcludedPaths, applied.OnlyPaths = opened.engine.GetSelection()
	return applied, errors.Join(err, opened.Close())
}

// applySelection does nothing unless request is a valid result of ChangeSelection.
func (s *session) applySelection(request ipc.Request) error {
	var selection Selection
	encoded, isSelection := strings.CutPrefix(string(request), selectPrefix)
	if isValid := isSelection && json.Unmarshal([]byte(encoded), &selection) == nil; !isValid {
		return nil
	}
	if err := s.engine.SetSelection(selection.ExcludedPaths, selection.OnlyPaths); err != nil {
		return err
	}
	s.directory.ExcludedPaths, s.directory.OnlyPaths = s.engine.GetSelection()
	return writeBinding(s.directory)
}

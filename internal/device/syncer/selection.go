package syncer

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/internal/device/ipc"
)

// selectPrefix starts an ipc.Request that continues with the JSON form of a Selection.
const selectPrefix = "select "

// Selection is the part of a synced directory that this device syncs. The paths are relative to the directory.
type Selection struct {
	ExcludedPaths []string `json:"excluded_paths,omitempty"`
	// OnlyPaths, if there are any, are all that is synced.
	OnlyPaths []string `json:"only_paths,omitempty"`
}

// ChangeSelection stores selection for directory, a result of FindRoot. A running client applies it at once.
func ChangeSelection(directory string, selection Selection) error {
	encoded, err := json.Marshal(selection)
	if err != nil {
		return err
	}
	report, err := ipc.Send(directory, ipc.Request(selectPrefix+string(encoded)))
	if errors.Is(err, ipc.ErrNotRunning) {
		return storeSelection(directory, selection)
	}
	if err == nil && (!slices.Equal(report.ExcludedPaths, selection.ExcludedPaths) || !slices.Equal(report.OnlyPaths, selection.OnlyPaths)) {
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
	binding, err := ReadBinding(directory)
	if binding.Selection = selection; err == nil {
		err = writeBinding(Directory{Path: directory, Binding: binding})
	}
	return errors.Join(err, lock.Close())
}

// applySelection does nothing unless request is a valid result of ChangeSelection.
func (s *session) applySelection(request ipc.Request) error {
	var selection Selection
	encoded, isSelection := strings.CutPrefix(string(request), selectPrefix)
	if isValid := isSelection && json.Unmarshal([]byte(encoded), &selection) == nil; !isValid {
		return nil
	}
	s.directory.Selection = selection
	s.engine.SetSelection(selection.ExcludedPaths, selection.OnlyPaths)
	return writeBinding(s.directory)
}

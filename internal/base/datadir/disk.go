package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

// markerFormat names an empty file. A name cannot be torn, and a rename needs no free space.
const markerFormat = "disk+%016x+%d"

// DiskState lets the control group recognize another disk, or an older copy of the same one.
type DiskState struct {
	// ID is random and not 0. It changes when the disk has lost files.
	ID uint64
	// OpenedGeneration is the generation that this process found on the disk.
	OpenedGeneration uint64
	// Generation is durable, and never falls unless the disk is rolled back.
	Generation uint64
}

func (s DiskState) formatMarkerName() string { return fmt.Sprintf(markerFormat, s.ID, s.Generation) }

// GetState does not block. It returns zeros for a nil Directory, and before LoadDiskState.
func (d *Directory) GetState() DiskState {
	if d == nil || d.disk.Load() == nil {
		return DiskState{}
	}
	return *d.disk.Load()
}

// listMarkers returns the disk markers in directory. There are several only after an operator has merged two directories.
func listMarkers(directory string) (markers []DiskState, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		var marker DiskState
		if _, err := fmt.Sscanf(entry.Name(), markerFormat, &marker.ID, &marker.Generation); err == nil && marker.formatMarkerName() == entry.Name() {
			markers = append(markers, marker)
		}
	}
	return markers, err
}

// LoadDiskState reads the disk's ID and generation. A directory without exactly one marker is a new disk.
// The state is not durable before AdvanceGeneration.
func (d *Directory) LoadDiskState() error {
	markers, err := listMarkers(d.heldPath)
	if err != nil {
		return d.restoreErrorPath(err)
	}
	if len(markers) == 1 {
		markers[0].OpenedGeneration = markers[0].Generation
		d.disk.Store(&markers[0])
		return nil
	}
	for _, marker := range markers {
		if err := os.Remove(filepath.Join(d.heldPath, marker.formatMarkerName())); err != nil {
			return d.restoreErrorPath(err)
		}
	}
	d.disk.Store(&DiskState{ID: newDiskID()})
	return nil
}

func newDiskID() uint64 { return rand.Uint64() | 1 }

// AdvanceGeneration durably increments the generation.
func (d *Directory) AdvanceGeneration() error {
	return d.changeDiskState(func(state *DiskState) { state.Generation++ })
}

// ReplaceDiskID durably gives the disk a new ID, so that it counts as lost and its contents as new.
func (d *Directory) ReplaceDiskID() error {
	return d.changeDiskState(func(state *DiskState) { state.ID = newDiskID() })
}

func (d *Directory) changeDiskState(change func(*DiskState)) error {
	if d == nil {
		return nil
	}
	d.diskMutex.Lock()
	defer d.diskMutex.Unlock()
	state := d.GetState()
	change(&state)
	// After a failed fsync the marker on disk is ahead of GetState, so its name is read again.
	markers, err := listMarkers(d.heldPath)
	path := filepath.Join(d.heldPath, state.formatMarkerName())
	if err == nil && len(markers) == 0 {
		err = os.WriteFile(path, nil, 0o600)
	} else if err == nil {
		err = os.Rename(filepath.Join(d.heldPath, markers[0].formatMarkerName()), path)
	}
	if err == nil {
		err = atomicfile.SyncDirectory(d.heldPath)
	}
	if err == nil {
		d.disk.Store(&state)
	}
	return d.restoreErrorPath(err)
}

// hasDiskID reports whether directory has the marker of id.
func hasDiskID(directory string, id uint64) (bool, error) {
	markers, err := listMarkers(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return len(markers) == 1 && markers[0].ID == id, err
}

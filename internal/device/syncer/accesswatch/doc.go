// Package accesswatch reports which files other processes read and write. Only Linux provides these events.
//
// inotify does not say which process caused an event. The client's own opens are therefore made between two
// reads of the event queue, and an access counts only after an open by another process.
package accesswatch

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
)

// Tracker is the readbase.Source of one synced directory.
type Tracker interface {
	readbase.Source
	// WrapFilesystem returns filesystem with its opens hidden from the tracker.
	WrapFilesystem(filesystem localfs.Filesystem) localfs.Filesystem
	// Close removes the watches.
	Close()
}

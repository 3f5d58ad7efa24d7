package syncsim

import (
	"path"
	"sync"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
)

// accessSource is the accesswatch.Tracker of a simulated disk. Only loadFile counts as an application's read.
type accessSource struct {
	disk              memfs.FS
	device            *device
	watchedIdentities sync.Map

	mutex  sync.Mutex
	events []readbase.Event
}

func (s *accessSource) WatchDirectory(_ string, identity uint64) {
	s.watchedIdentities.Store(identity, true)
}

func (*accessSource) IsComplete() bool { return true }
func (*accessSource) Close()           {}

func (s *accessSource) WrapFilesystem(filesystem localfs.Filesystem) localfs.Filesystem {
	if s.device.isOnDemand {
		return lockingFilesystem{filesystem, s.device}
	}
	return filesystem
}

func (s *accessSource) TakeEvents() (events []readbase.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	events, s.events = s.events, nil
	return events
}

func (s *accessSource) recordEvent(kind readbase.EventKind, directoryIdentity uint64, filePath string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.events = append(s.events, readbase.Event{Kind: kind, DirectoryIdentity: directoryIdentity, Name: path.Base(filePath)})
}

// recordChange runs under the lock of the volume.
func (s *accessSource) recordChange(entryPath string) {
	if identity := s.disk.GetParentIdentity(entryPath); identity != 0 {
		s.recordEvent(readbase.Written, identity, entryPath)
	}
}

// loadFile reads filePath as an application does before an edit.
func (d *device) loadFile(filePath string) string {
	data := d.readFile(filePath)
	if directory, err := d.disk.Stat(path.Dir(filePath)); err == nil && data != "" && d.accesses != nil {
		d.accesses.recordEvent(readbase.Read, directory.Identity, filePath)
	}
	return data
}

// editFile replaces the content of filePath after reading it.
func (d *device) editFile(filePath, data string) {
	d.loadFile(filePath)
	d.writeFile(filePath, data)
}

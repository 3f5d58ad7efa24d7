package segment

import (
	"sync"
	"time"
)

// modTimeResolution exceeds the tick of a filesystem's clock. Two changes of a directory within it can have one time.
const modTimeResolution = 50 * time.Millisecond

// directoryCheck remembers the modification time at which the directory was last compared with the segments.
type directoryCheck struct {
	mutex   sync.Mutex
	modTime time.Time
}

// CountLostFiles returns the number of segments lost since Open, which includes every one that was
// deleted before the call. It lists the directory only if that has changed. CheckFiles quarantines their blocks.
func (s *Store) CountLostFiles() int64 {
	if s.checkDirectory() == nil {
		s.verifyUnlistedFiles()
	}
	s.lossMutex.Lock()
	defer s.lossMutex.Unlock()
	return s.lostFileCount.Load()
}

func (s *Store) verifyUnlistedFiles() {
	s.directoryCheck.mutex.Lock()
	defer s.directoryCheck.mutex.Unlock()
	info, statError := s.options.FS.Stat(s.options.Directory)
	if statError == nil && info.ModTime().Equal(s.directoryCheck.modTime) {
		return
	}
	isSettled := statError == nil && time.Since(info.ModTime()).Abs() > modTimeResolution
	files := s.files.list()
	names, listError := s.options.FS.List(s.options.Directory)
	isListed := make(map[string]bool, len(names))
	for _, name := range names {
		isListed[name] = true
	}
	for _, file := range files {
		if !isListed[formatFileName(file.id, segmentSuffix)] {
			s.verifyFile(file)
		}
	}
	if isSettled && listError == nil {
		s.directoryCheck.modTime = info.ModTime()
	}
}
